#include "core/service/console/precedence.h"

#include <ranges>

#include "core/service/command/command_body.h"

namespace emberline {

namespace {

// Between the dates that clients give two commands which have waited in one queue.
constexpr Duration dating_error_max = std::chrono::seconds{2};
constexpr Duration dating_error_min = std::chrono::milliseconds{250};

Duration dating_error(const Submission& submission) {
    const Duration told = submission.given_within.value_or(submission.waited - submission.lay_unread);
    return told > Duration{} ? std::clamp(told, dating_error_min, dating_error_max) : Duration{};
}

// The longest wait only stands for an unknown one.
bool is_dated(const Submission& submission) {
    return submission.given_within || submission.waited < expiry_max;
}

// Its client tells of no wait, and it reached the host no sooner, within a tick of the kernel's.
bool arrived_after(const Submission& submission, const Submission& urgent) {
    constexpr std::chrono::milliseconds tick{20};
    return dating_error(submission) == Duration{} && urgent.arrived &&
           submission.arrived >= *urgent.arrived - tick;
}

bool has(const std::vector<NodeId>& units, NodeId unit) {
    return std::ranges::binary_search(units, unit);
}

// They meet only at units for which one of the two is not meant.
bool are_for_other_kinds(const Submission& urgent, const Submission& other) {
    const auto is_left = [&](NodeId unit) { return has(urgent.bystanders, unit); };
    const auto is_contested = [&](NodeId unit) {
        return takes_unit(urgent, other, unit) && !has(other.bystanders, unit);
    };
    return std::ranges::any_of(other.addressees, is_left) &&
           std::ranges::none_of(other.targets, is_contested);
}

}  // namespace

bool wins_in_doubt(const Submission& urgent, const Submission& other) {
    return other.leaning != Leaning::protects && urgent.leaning != Leaning::opens;
}

bool takes_unit(const Submission& urgent, const Submission& other, NodeId unit) {
    return has(urgent.targets, unit) && !(has(urgent.bystanders, unit) && has(other.addressees, unit));
}

bool takes_a_target(const Submission& urgent, const Submission& other) {
    return std::ranges::any_of(other.targets, [&](NodeId unit) { return takes_unit(urgent, other, unit); });
}

Passer Precedence::passer(const BookedCommand& urgent) const {
    Passer passer{urgent, urgent.progress.index};
    if (!passer.index && has_key(urgent)) {
        const EarlierTry earlier = tries_.earlier_try(urgent);
        passer.index = earlier.kind == EarlierTry::Kind::logged ? std::optional{earlier.index} : std::nullopt;
    }
    const Duration error = dating_error(urgent.submission);
    if (urgent.submitted) {
        passer.given_from = line_.placed_at(urgent).value() - error;
    }
    const bool may_be_retry = !is_first_try(urgent) && (urgent.progress.is_repeat || !urgent.progress.index);
    const std::optional<StoredEntry> stored =
        passer.index && (may_be_retry || !urgent.submitted) ? log_.read(*passer.index) : std::nullopt;
    if (!stored) {
        return passer;
    }
    const Entry entry = open_entry(*passer.index, *stored);
    if (!urgent.submitted) {
        passer.given_from = log_.submitted_from(entry);
    }
    if (may_be_retry) {
        const Instant stamped_by = log_.submitted_by({.index = entry.index, .stamp = entry.stamp});
        // If this console's id sent it so lately, an earlier boot did: no copy takes over as fast.
        const Duration head_start = tries_.is_own(entry) ? dating_error_max : Duration{};
        passer.tried_by = std::min(log_.submitted_by(entry) + error, stamped_by - head_start);
    }
    return passer;
}

// A wait is an upper bound. So it can make a command older than one that came before it, and it spares a
// command that came first only if the urgent one has expired by it.
bool Precedence::was_given_before(const BookedCommand& command, const Passer& passer) const {
    const BookedCommand& urgent = passer.urgent;
    const std::optional<Instant> given = line_.placed_at(command);
    const bool may_guess = wins_in_doubt(urgent.submission, command.submission);
    if (passer.tried_by && (given ? *passer.tried_by <= *given : !may_guess)) {
        return false;
    }
    if (command.sequence > urgent.sequence && !may_guess && dating_error(command.submission) > Duration{}) {
        return false;
    }
    if (command.sequence > urgent.sequence) {
        return given && given < passer.given_from && !arrived_after(command.submission, urgent.submission) &&
               is_dated(command.submission) && !line_.expired_on_its_way(command);
    }
    return !(line_.expired_on_its_way(urgent) && given > line_.placed_at(urgent).value() + dating_error_max);
}

bool Precedence::is_older(const BookedCommand& command, const Passer& passer) const {
    const BookedCommand& urgent = passer.urgent;
    if (command.submission.targets.empty() || command.sequence == urgent.sequence ||
        are_for_other_kinds(urgent.submission, command.submission)) {
        return false;
    }
    if (const auto& passed = urgent.submission.passed_marks) {
        std::set<TryMark> marks;
        tries_.add_marks(command, marks);
        return std::ranges::any_of(*passed, [&](TryMark mark) { return marks.contains(mark); });
    }
    return command.progress.cancelled_by == urgent.progress.ticket || was_given_before(command, passer);
}

std::vector<Passer> Precedence::passers_of(const BookedCommand& command) const {
    std::vector<Passer> passers;
    const std::optional<Instant> given = line_.placed_at(command);
    const bool came_late = given < command.submitted && is_dated(command.submission);
    for (const auto& [sequence, urgent] : book_.urgent() | std::views::reverse) {
        const bool came_first = sequence < command.sequence;
        if (command.submission.targets.empty() ||
            (came_first && (!came_late || (urgent->submitted && urgent->submitted <= given)))) {
            break;
        }
        const Passer next = passer(*urgent);
        if (urgent->claim != Claim::none && is_older(command, next)) {
            passers.push_back(next);
        } else if (came_first && !urgent->submitted && next.index && !(given < next.given_from)) {
            break;
        }
    }
    return passers;
}

}  // namespace emberline
