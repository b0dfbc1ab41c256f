#pragma once

#include <boost/circular_buffer.hpp>

#include "core/base/random.h"
#include "core/courier/routes.h"

namespace emberline {

// Moves errands one hop a slot, in any slot. A frame names up to three takers. In the next slot they start
// a step apart, each unless it senses a better one, and that frame is also the sender's acknowledgement.
//
//      slot s                    slot s + 1
//      | sender ########### |    | taker 1: missed it
//                                |   taker 2 ########### |
//                                |     taker 3: carrier busy, drops it
class Porter {
public:
    Porter(const Routes& routes, NodeId self, Seed seed) : routes_(routes), self_(self), random_(seed) {}

    void start(ErrandId id, const Errand& errand, Slot earliest);
    // Returns an errand that has reached this node, its target, for the first time.
    [[nodiscard]] std::optional<Errand> hear(const ErrandFrame& frame, Slot slot, bool is_target);
    // Carrier that began `late` into `slot` and gave no frame. If it has the shape of a taker's frame, it
    // counts as one: a third of them are lost, and a repeat would cost two frames more.
    void hear_noise(Slot slot, Duration late, Duration length);
    void clear();

    struct Turn {
        ErrandFrame frame;
        unsigned delay_steps = 0;
        bool senses = false;  // the carrier first
    };
    [[nodiscard]] std::optional<Slot> next_slot() const;
    [[nodiscard]] std::optional<Turn> take_turn(Slot slot);
    // Of the frame that it just gave.
    void note_air_time(Duration air_time) { sent_.air_time = air_time; }
    void on_send_skipped();

private:
    struct Task {
        ErrandId id;
        std::optional<Errand> errand;  // none: a receipt
        Level level = 0;
        Slot due = 0;
        std::optional<unsigned> rank;  // while it is one of several takers
        int tries = 0;
    };

    void add(const Task& task);
    // Notes that an errand has got as far as `level`, and drops any copy here that is behind. Returns the
    // furthest that it was known to have got before.
    Level note_progress(ErrandId id, Level level);
    [[nodiscard]] Level level_towards(Seat target, Level above) const;

    static constexpr std::size_t remembered_max = 48;

    const Routes& routes_;
    NodeId self_;
    Random random_;
    std::vector<Task> tasks_;
    boost::circular_buffer<std::pair<ErrandId, Level>> seen_{remembered_max};

    struct Sent {
        ErrandId id;
        Level level = 0;
        Slot slot = -1;
        bool contended = false;
        Duration air_time{};
    };
    Sent sent_;
    Slot quiet_until_ = 0;
};

}  // namespace emberline
