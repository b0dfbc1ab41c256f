#pragma once

#include <map>

#include "core/entry/target_receipt.h"
#include "core/service/command/judged_log.h"

namespace emberline {

// From a delivery until a member has said so, at most.
inline constexpr std::chrono::seconds wave_wait_max{26};

// The units that answer an entry, if they are a crowd. Otherwise 0.
[[nodiscard]] inline int crowd_of(const Entry& entry) {
    const std::size_t units = entry.zone ? entry.zone->size : entry.targets.size();
    return static_cast<int>(units > few_targets_max ? units : 0);
}

// When one of a crowd answers, and of what. Receipts share their frames only if they set out together, so all
// members choose among the same few times, by what they have all seen in the log.
class ReceiptWaves {
public:
    explicit ReceiptWaves(Log& log) : log_(log) {}

    void note(Instant now, Stamp mesh_time, const Entry& entry, TargetReceipt::Word word);
    // Its console has asked. False if a repeat has gone in vain, so that only a flood may get through.
    [[nodiscard]] bool repeat(Instant now, const Entry& entry, TargetReceipt::Word word);

    [[nodiscard]] std::optional<Instant> next_deadline() const { return deadline_; }
    // Each has only its claim, with no state.
    [[nodiscard]] std::vector<TargetReceipt> take(Instant now);

private:
    struct Answer {
        NodeId console{};
        std::string zone;
        Instant delivered;
        bool is_paced = false;
        TargetReceipt::Word word{};
        Instant at;  // when it is due, or went
        bool is_due = false;
        bool is_repeat = false;
    };

    Answer& answer_to(Instant now, const Entry& entry);
    void find_deadline();

    Log& log_;
    std::map<LogIndex, Answer> answers_;
    std::optional<Instant> deadline_;
};

}  // namespace emberline
