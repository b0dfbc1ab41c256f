#include "core/service/console/waiting_line.h"

#include "core/base/deadline.h"
#include "core/service/admin/admin_record.h"

namespace emberline {

// A new console's commands count only after the record that names it, and an urgent command's lists only if
// they come before it. So those go before all.
bool WaitingLine::UrgentFirst::operator()(const BookedCommand* left, const BookedCommand* right) const {
    const auto rank = [](const BookedCommand* command) {
        const Submission& submission = command->submission;
        return std::tuple{!submission.urgent, !(submission.urgent && has_admin_mark(submission.payload)),
                          command->sequence};
    };
    return rank(left) < rank(right);
}

void WaitingLine::add(BookedCommand& command) {
    turns_.insert(&command);
    if (const std::optional<Instant> expiry = expiry_of(command)) {
        expiries_[{*expiry, command.progress.ticket}] = &command;
    }
}

void WaitingLine::remove(BookedCommand& command) {
    turns_.erase(&command);
    too_late_.erase(&command);
    if (const std::optional<Instant> expiry = expiry_of(command)) {
        expiries_.erase({*expiry, command.progress.ticket});
    }
}

void WaitingLine::postdate(BookedCommand& command, Instant submitted) {
    const Ticket ticket = command.progress.ticket;
    const std::optional<Instant> old_expiry = expiry_of(command);
    command.submitted = submitted;
    if (old_expiry && expiries_.erase({*old_expiry, ticket}) > 0) {
        expiries_[{expiry_of(command).value(), ticket}] = &command;
    }
}

void WaitingLine::set_aside_expiring(Instant stamp_time) {
    for (auto next = expiries_.begin(); next != expiries_.end() && next->first.first <= stamp_time; ++next) {
        turns_.erase(next->second);
        too_late_.insert(next->second);
    }
}

std::optional<Instant> WaitingLine::next_expiry() const {
    return expiries_.empty() ? std::nullopt : std::optional{expiries_.begin()->first.first};
}

BookedCommand* WaitingLine::first_expired(Instant now) const {
    return is_due(now, next_expiry()) ? expiries_.begin()->second : nullptr;
}

std::optional<Instant> WaitingLine::given_at(const BookedCommand& command) const {
    return command.submitted ? std::optional{*command.submitted - pace_.on_clock(command.submission.waited)}
                             : std::nullopt;
}

std::optional<Instant> WaitingLine::placed_at(const BookedCommand& command) const {
    const Submission& submission = command.submission;
    if (!command.submitted || !submission.given_within) {
        return given_at(command);
    }
    return *command.submitted - pace_.on_clock(*submission.given_within + submission.lay_unread);
}

std::optional<Instant> WaitingLine::first_taken_at(const BookedCommand& command) const {
    const std::optional<Instant> given = given_at(command);
    return given ? std::optional{*given + pace_.on_clock(command.submission.claimed_wait)} : std::nullopt;
}

std::optional<Instant> WaitingLine::expiry_of(const BookedCommand& command) const {
    if (!command.submitted || !command.submission.expiry) {
        return std::nullopt;
    }
    const Duration left =
        std::max(*command.submission.expiry - command.submission.waited - expiring_doubt(command.submission),
                 Duration{});
    return *command.submitted + pace_.on_clock(left);
}

bool WaitingLine::can_tell_wait(const BookedCommand& command) const {
    constexpr std::chrono::seconds stamped_within{15};  // with the lead of the slowest disk
    const std::optional<Instant> given = given_at(command);
    return given && command.submission.doubtful_wait == Duration{} &&
           pace_.real(latest_ - *given) + stamped_within < std::chrono::seconds{waited_unknown};
}

bool WaitingLine::expired_on_its_way(const BookedCommand& command) const {
    return command.submitted && is_due(*command.submitted, expiry_of(command));
}

}  // namespace emberline
