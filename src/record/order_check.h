// Watches every delivery for a wrong answer: promises 1 and 3.
#pragma once

#include "record/findings.h"

namespace emberline {

class OrderCheck {
public:
    explicit OrderCheck(const Record& record);

    void see(const Sighting& sighting);

    // Two nodes disagree about an index, or one handed over what nobody submitted.
    [[nodiscard]] const Findings& forks() const { return forks_; }
    // A node skipped, repeated or went back.
    [[nodiscard]] const Findings& missteps() const { return missteps_; }
    // The index of a command (a place in Record::commands) in the order, or 0.
    [[nodiscard]] LogIndex index_of(std::size_t command) const { return indexes_[command]; }
    // How much of the order a node had at the run's end.
    [[nodiscard]] LogIndex final_prefix(std::size_t node) const;

private:
    struct Progress {
        DeliveryRow last{.at = TrueTime::min(), .boot = 0};
        LogIndex highest = 0;
        std::vector<const Fault*> disk_losses;
    };

    void check_content(const Sighting& sighting);
    void check_agreement(const Sighting& sighting);
    void check_sequence(const Sighting& sighting);
    [[nodiscard]] static bool lost_disk(const Progress& progress, FaultKind kind, TrueTime before);

    const Record& record_;
    std::vector<Progress> progress_;
    std::vector<std::optional<DeliveryRow>> order_;  // the first delivery seen of each index
    std::vector<LogIndex> indexes_;
    Findings forks_;
    Findings missteps_;
};

}  // namespace emberline
