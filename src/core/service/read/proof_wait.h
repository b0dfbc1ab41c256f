#pragma once

#include "core/service/proof/late_proofs.h"
#include "core/service/read/known_past.h"

namespace emberline {

// A console that is on has signed by then.
inline constexpr std::chrono::seconds late_signature_patience{20};

// A reader of the log passes over for good what is not authenticated. So just after a swap, the new unit
// holds back its last command while that awaits its signature. It never holds back a later one for that.
class ProofWait {
public:
    struct Host {
        const NodeConfig& config;
        const LateProofs& proofs;
        const NodeRoster& roster;
        Log& log;
        WriteQueue& writes;
        std::function<bool()> is_caught_up;
        std::function<void(Entry&)> judge_standing;
    };

    ProofWait(Host host, const Records& records);

    // Call it about once a second.
    void look(Instant now);
    // Of an entry that awaits its signature.
    [[nodiscard]] bool holds_back(const Entry& entry) const;
    // A topic's last command to this unit, if the wait is over and has brought no proof of it.
    [[nodiscard]] std::optional<Entry> unproven_command() const;

private:
    // Without those that nobody acts on here. One that is missing is a blank.
    [[nodiscard]] std::vector<Entry> standing_among(std::span<const LogIndex> indexes) const;
    [[nodiscard]] LogIndex swapped_at() const;
    [[nodiscard]] bool must_begin() const;

    Host host_;
    service::KnownPast past_{host_.config, host_.log, host_.roster};
    std::optional<LogIndex> waited_for_;  // the swap whose wait has begun
    std::optional<Instant> until_;
};

}  // namespace emberline
