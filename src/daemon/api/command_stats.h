#pragma once

#include <functional>
#include <map>

#include "core/service/console/command.h"
#include "daemon/logbook/day_clock.h"
#include "modem/wall_clock.h"

namespace emberline {

// Beyond a zone's spread of receipts and a console's first request for a lost one.
inline constexpr std::chrono::seconds confirmation_patience{90};

struct LatencyHistogram {
    static constexpr std::array full_speed_bounds_s{0.5, 1.0, 2.0, 3.0, 5.0, 10.0, 30.0, 60.0, 300.0};
    int slowdown = 1;
    std::array<std::uint64_t, full_speed_bounds_s.size()> within{};  // each bound, and so all that follow it
    std::uint64_t count = 0;
    double sum_s = 0;

    [[nodiscard]] double bound_s(std::size_t bound) const { return full_speed_bounds_s.at(bound) * slowdown; }
    void add(WallDuration latency);
};

// What has become of a console's commands in this boot. Each counts once in each figure.
struct CommandTotals {
    std::uint64_t submitted = 0;
    std::array<std::uint64_t, command_state_names.size()> reached{};  // of the settled states only
    std::uint64_t overridden = 0;
    std::uint64_t confirmed = 0;
    std::uint64_t failed = 0;
    std::uint64_t unconfirmed = 0;  // a report was still lacking after confirmation_patience
    std::uint64_t awaiting = 0;     // a report is lacking now
    LatencyHistogram to_accept;
    LatencyHistogram to_confirm;
};

// It is accepted, and a target that should act on it has not reported.
[[nodiscard]] bool awaits_report(const CommandUpdate& progress);

// Counts and times a console's commands from their updates.
class CommandStats {
public:
    explicit CommandStats(int slowdown = 1)
        : patience_(confirmation_patience * slowdown),
          totals_{.to_accept = {slowdown}, .to_confirm = {slowdown}} {}

    // An earlier boot's command. What it has reached already is not counted again.
    void recall(const CommandUpdate& progress, WallTime now);
    void note(const CommandUpdate& progress, WallTime now, DayTime day_time);
    // Call it before totals(), and now and then: the node does not say what it forgets.
    void review(WallTime now, const std::function<bool(Ticket)>& is_remembered);

    [[nodiscard]] const CommandTotals& totals() const { return totals_; }
    [[nodiscard]] std::size_t size() const { return commands_.size(); }
    [[nodiscard]] std::optional<DayTime> submitted(Ticket ticket) const;  // if that was in this boot
    // Of those that are not settled or await a report; oldest first.
    [[nodiscard]] std::vector<Ticket> newest_open(std::size_t count_max) const;

private:
    struct Seen {
        WallTime first;
        std::optional<DayTime> submitted;
        CommandState state = CommandState::saving;
        std::optional<WallTime> awaiting_since;
        bool overridden = false;
        bool confirmed = false;
        bool failed = false;
        bool unconfirmed = false;
    };

    void advance(Seen& seen, const CommandUpdate& progress, WallTime now, CommandTotals& totals) const;
    void count_if_overdue(Seen& seen, WallTime now, CommandTotals& totals) const;

    WallDuration patience_;
    std::map<Ticket, Seen> commands_;
    CommandTotals totals_;
};

}  // namespace emberline
