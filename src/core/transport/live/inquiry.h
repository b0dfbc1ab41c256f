#pragma once

#include <optional>
#include <utility>

#include "core/link/mesh_clock.h"

namespace emberline {

// One node's part in challenging one silent console. Several nodes take turns, so that no single link
// decides, and any answer ends it. A false alarm thus costs a few short frames, and goes no further.
class Inquiry {
public:
    // A sign of life that is this recent answers a challenge.
    static constexpr Slot fresh_time = 32;

    // Does nothing while one is open, just after one has ended in vain, or after a fresh sign.
    void open(Slot slot);
    // The console, or the way to it, was alive then.
    void note_sign(Slot slot);
    void hear_challenge(Slot slot, NodeId challenger);
    void on_challenged(Slot slot);

    [[nodiscard]] bool is_open() const { return opened_.has_value(); }
    [[nodiscard]] Slot last_sign() const { return sign_; }
    [[nodiscard]] bool is_fresh(Slot slot) const { return slot - sign_ < fresh_time; }
    [[nodiscard]] bool wants_to_challenge(Slot slot) const;
    // Two other nodes were still challenging when they should have had an answer.
    [[nodiscard]] bool is_seconded() const { return is_seconded_; }
    // Once all challenges have gone unanswered, this ends the inquiry, and gives its start.
    [[nodiscard]] std::optional<Slot> take_verdict(Slot slot);
    // Whether a sign of life has ended one since the last call.
    [[nodiscard]] bool take_false_alarm() { return std::exchange(was_answered_, false); }

private:
    [[nodiscard]] bool has_challenged_enough() const;

    std::optional<Slot> opened_;
    Slot sign_ = 0;
    Slot rests_until_ = 0;
    int challenges_ = 0;  // heard or sent
    int own_challenges_ = 0;
    Slot last_challenge_ = 0;
    Slot last_own_challenge_ = 0;
    NodeId last_challenger_ = no_node;
    bool is_seconded_ = false;
    bool was_answered_ = false;
};

}  // namespace emberline
