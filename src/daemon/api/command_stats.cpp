#include "daemon/api/command_stats.h"

#include <utility>

#include "daemon/api/command_goal.h"

namespace emberline {
namespace {

// True the first time that `holds` does.
bool becomes(bool& seen, bool holds) {
    return holds && !std::exchange(seen, true);
}

}  // namespace

void LatencyHistogram::add(WallDuration latency) {
    const double seconds = std::chrono::duration<double>{latency}.count();
    for (std::size_t bound = 0; bound < within.size(); ++bound) {
        within.at(bound) += seconds <= bound_s(bound) ? 1 : 0;
    }
    ++count;
    sum_s += seconds;
}

bool awaits_report(const CommandUpdate& progress) {
    return progress.state == CommandState::accepted && progress.verdict != Verdict::overridden &&
           std::ranges::any_of(progress.receipts, &Receipt::is_awaited);
}

void CommandStats::recall(const CommandUpdate& progress, WallTime now) {
    CommandTotals counted_before;
    advance(commands_[progress.ticket] = {.first = now}, progress, now, counted_before);
}

void CommandStats::note(const CommandUpdate& progress, WallTime now, DayTime day_time) {
    const auto [found, is_new] = commands_.try_emplace(progress.ticket, Seen{now, day_time});
    totals_.submitted += is_new ? 1 : 0;
    advance(found->second, progress, now, totals_);
}

void CommandStats::advance(Seen& seen, const CommandUpdate& progress, WallTime now,
                           CommandTotals& totals) const {
    count_if_overdue(seen, now, totals);
    if (std::exchange(seen.state, progress.state) != progress.state && is_settled(progress.state)) {
        ++totals.reached.at(static_cast<std::size_t>(progress.state));
        if (progress.state == CommandState::accepted && seen.submitted) {
            totals.to_accept.add(now - seen.first);
        }
    }
    if (becomes(seen.confirmed, is_confirmed(progress))) {
        ++totals.confirmed;
        if (seen.submitted) {
            totals.to_confirm.add(now - seen.first);
        }
    }
    const bool has_failed = std::ranges::any_of(progress.receipts, [](const Receipt& receipt) {
        return receipt.state == ReceiptState::failed || receipt.state == ReceiptState::disputed;
    });
    totals.failed += becomes(seen.failed, has_failed) ? 1 : 0;
    const bool has_lost = progress.verdict == Verdict::overridden || !superseded_at(progress).empty();
    totals.overridden += becomes(seen.overridden, has_lost) ? 1 : 0;
    seen.awaiting_since =
        awaits_report(progress) ? std::optional{seen.awaiting_since.value_or(now)} : std::nullopt;
}

void CommandStats::count_if_overdue(Seen& seen, WallTime now, CommandTotals& totals) const {
    const bool is_overdue = seen.awaiting_since && now - *seen.awaiting_since > patience_;
    totals.unconfirmed += becomes(seen.unconfirmed, is_overdue) ? 1 : 0;
}

void CommandStats::review(WallTime now, const std::function<bool(Ticket)>& is_remembered) {
    totals_.awaiting = 0;
    for (auto each = commands_.begin(); each != commands_.end();) {
        auto& [ticket, seen] = *each;
        if (is_remembered(ticket)) {
            count_if_overdue(seen, now, totals_);
            totals_.awaiting += seen.awaiting_since ? 1 : 0;
            ++each;
        } else {
            totals_.unconfirmed += becomes(seen.unconfirmed, seen.awaiting_since.has_value()) ? 1 : 0;
            each = commands_.erase(each);
        }
    }
}

std::vector<Ticket> CommandStats::newest_open(std::size_t count_max) const {
    std::vector<std::pair<WallTime, Ticket>> open;
    for (const auto& [ticket, seen] : commands_) {
        if (!is_settled(seen.state) || seen.awaiting_since) {
            open.emplace_back(seen.first, ticket);
        }
    }
    std::ranges::sort(open);
    std::vector<Ticket> tickets;
    for (const auto& [first, ticket] : std::span{open}.last(std::min(count_max, open.size()))) {
        tickets.push_back(ticket);
    }
    return tickets;
}

std::optional<DayTime> CommandStats::submitted(Ticket ticket) const {
    const auto found = commands_.find(ticket);
    return found != commands_.end() ? found->second.submitted : std::nullopt;
}

}  // namespace emberline
