#pragma once

#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// The account of the seats: which voters are known to live, which are missing, and which are leaving. Only a
// voter's own word shows that it lives. A new view sets every `held` to its start, and the commit point needs
// only a majority, so neither speaks for any voter.
class Seats {
public:
    Seats(const Common& common, Instant now) : common_(common), booted_(now) {}

    // Call it before the notices of the view that has ended are retired.
    void start_view(Instant now, Stamp mesh_time, const View& view);
    // Call it whenever there was news.
    void update(Instant now, Stamp mesh_time);

    // This boot has had no sign of life from these.
    [[nodiscard]] VoterSet unknown() const;
    // They have let a call go unanswered, in this view or an earlier one, and given no sign since.
    [[nodiscard]] VoterSet missing(Instant now) const;
    // They have long given no sign, and nothing has been ordered that they could be judged by. None once the
    // view is frozen, since its ballot shows who answers.
    [[nodiscard]] VoterSet unheard(Timers& timers) const;
    // They live, owe no answer, and are not about to be switched off.
    [[nodiscard]] VoterSet staying() const;
    // When all but the unknown and `lost` are known to have lived.
    [[nodiscard]] std::optional<Instant> oldest_sign(VoterSet lost) const;

private:
    struct Sign {
        Stamp given = 0;
        Instant heard;
    };
    struct Seat {
        NodeId node = no_node;
        Instant seated;
        std::optional<Sign> sign;
        std::optional<Instant> called;  // and it has yet to answer

        void hear(Instant now, Stamp given);
    };

    [[nodiscard]] Instant time_of(const Sign& sign) const;
    [[nodiscard]] bool is_known(const Seat& seat) const;
    [[nodiscard]] bool is_missing(const Seat& seat, Instant now) const;
    [[nodiscard]] VoterSet where(const auto& holds) const;

    const Common& common_;
    Instant booted_;
    std::uint64_t ordered_ = 0;  // messages
    Instant ordered_at_ = booted_;
    std::vector<Seat> seats_;  // by voter index
    Instant mesh_time_zero_;   // a node that has just started may hear signs before it knows the time
};

// A running voter has answered a call by then.
[[nodiscard]] inline Duration call_time(Duration stretch) {
    constexpr Duration in_narrow_field = std::chrono::seconds{5};
    return in_narrow_field + 2 * stretch;
}

}  // namespace emberline::ordering
