#pragma once

#include "core/replica/order_status.h"
#include "core/replica/seats/seats.h"

namespace emberline::ordering {

// Works out why delivery waits. Nothing in the protocol depends on it.
class Diagnosis {
public:
    Diagnosis(const Common& common, Instant now) : common_(common), waiting_since_(now) {}

    // How long the transport may hold watermarks back on purpose.
    void set_delay(Duration delay) { delay_ = delay; }
    void update(Instant now);
    [[nodiscard]] OrderStatus status(Instant now, SourceState admission) const;

private:
    struct Heard {
        std::pair<ViewNumber, std::uint64_t> times;
        Instant last;
    };

    [[nodiscard]] Duration delay() const;
    [[nodiscard]] bool is_waiting() const;
    [[nodiscard]] std::uint64_t round_owed(Instant now) const;
    [[nodiscard]] VoterSet unanswered(Instant now) const;
    // Returns the voters that it waits for.
    [[nodiscard]] VoterSet explain_pause(Instant now, OrderStatus& status) const;
    void count_voters(Instant now, VoterSet awaited, OrderStatus& status) const;

    const Common& common_;
    Instant waiting_since_;
    // A voter has promised or a console has asked, and nothing has been ordered.
    std::optional<Instant> end_due_since_;
    ViewNumber view_ = 0;
    std::array<Heard, founders_max> heard_{};
    Instant round_since_;
    std::uint64_t round_ = 0;
    std::uint64_t round_before_ = 0;  // the one that was owed when that began
    Duration delay_{};
    std::uint64_t messages_ = 0;
    bool was_waiting_ = true;
};

}  // namespace emberline::ordering
