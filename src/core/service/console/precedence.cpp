#include "core/service/console/precedence.h"

#include <ranges>

#include "core/service/command/command_body.h"
#include "core/service/command/countermand.h"

namespace emberline {

namespace {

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

bool reaches_by_zone(const Submission& one, NodeId unit) {
    return !one.zone.empty() || (one.named_units && !has(*one.named_units, unit));
}

// A gate may heed its zone's "stop" too, but that is no reason to keep a "close" from it.
bool leaves(const Submission& one, const Submission& other, NodeId unit) {
    const bool is_for_others = reaches_by_zone(one, unit) && begins_protection(other) &&
                               (begins_protection(one) || !one.addressees.empty()) &&
                               has(one.targets, unit) && !has(one.addressees, unit);
    return has(other.addressees, unit) &&
           (has(one.bystanders, unit) || (is_for_others && one.moves != other.moves));
}

}  // namespace

bool are_for_other_kinds(const Submission& urgent, const Submission& other) {
    // A zone's units of other kinds must not cost its gates their "close".
    const bool is_spared = begins_protection(other) && urgent.moves != other.moves;
    const auto is_contested = [&](NodeId unit) {
        return takes_unit(urgent, other, unit) && !has(other.bystanders, unit) &&
               !(is_spared && reaches_by_zone(urgent, unit));
    };
    return (leaves_an_addressee(urgent, other) || leaves_an_addressee(other, urgent)) &&
           std::ranges::none_of(other.targets, is_contested);
}

bool takes_unit(const Submission& urgent, const Submission& other, NodeId unit) {
    return has(urgent.targets, unit) && !leaves(urgent, other, unit);
}

bool leaves_an_addressee(const Submission& one, const Submission& other) {
    return std::ranges::any_of(other.addressees, [&](NodeId unit) { return leaves(one, other, unit); });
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
    } else {
        passer.given_by = line_.began();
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
        passer.given_by = passer.given_from
                              ? std::nullopt
                              : std::optional{std::min(line_.began(), log_.submitted_by(entry))};
    }
    if (may_be_retry) {
        const Instant stamped_by = log_.submitted_by({.index = entry.index, .stamp = entry.stamp});
        // If this console's id sent it so lately, an earlier boot did: no copy takes over as fast.
        const Duration head_start = tries_.is_own(entry) ? dating_error_max : Duration{};
        passer.tried_by = std::min(log_.submitted_by(entry) + error, stamped_by - head_start);
        Entry stamping = entry;
        stamping.waited_s = 0;
        passer.is_try_dated = log_.can_date(stamping);
        passer.tried_from = entry.index > log_.inherited ? given_between(entry).first : 0;
    }
    return passer;
}

Precedence::Order Precedence::against_logged_try(const BookedCommand& command, const Passer& passer) const {
    if (!passer.tried_by) {
        return Order::older;
    }
    const std::optional<Instant> given = line_.placed_at(command);
    if (given >= passer.tried_by) {
        return Order::newer;
    }
    const bool is_sure =
        (passer.is_try_dated && given.value_or(line_.began()) < *passer.tried_by - dating_error_max) ||
        (!given && command.taken_by && command.taken_by < passer.tried_from);
    return is_sure ? Order::older : Order::in_doubt;
}

// A wait that a client tells is only an upper bound, so it can put the order of arrival in doubt, and no
// more.
Precedence::Order Precedence::against_own_try(const BookedCommand& command, const Passer& passer) const {
    const BookedCommand& urgent = passer.urgent;
    const std::optional<Instant> given = line_.placed_at(command);
    if (command.sequence < urgent.sequence) {
        if (!urgent.submitted || given <= line_.placed_at(urgent).value() + dating_error_max) {
            return Order::older;
        }
        // One that is undated expires by doubt alone, and may have been given at any time since.
        return line_.expired_on_its_way(urgent) && !urgent.submission.given_within ? Order::newer
                                                                                   : Order::in_doubt;
    }
    if (!given || given >= std::max(passer.given_from, passer.given_by) ||
        arrived_after(command.submission, urgent.submission) || !is_dated(command.submission) ||
        line_.expired_on_its_way(command)) {
        return Order::newer;
    }
    // The wait of a passed command is measured only from its first console on, and is rounded up.
    // That console may have had an earlier try of the urgent one.
    const bool is_measured = dating_error(command.submission) == Duration{} ||
                             (command.submission.passed_marks && is_first_try(urgent) &&
                              line_.first_taken_at(command).value() + dating_error_max < passer.given_from);
    return is_measured && passer.given_from ? Order::older : Order::in_doubt;
}

Precedence::Order Precedence::order_of(const BookedCommand& command, const Passer& passer) const {
    const Submission& own = command.submission;
    const BookedCommand& urgent = passer.urgent;
    if (own.targets.empty() || command.sequence == urgent.sequence ||
        are_for_other_kinds(urgent.submission, own)) {
        return Order::newer;
    }
    // Commands that are given at once keep their order of arrival. Only a retry needs its date.
    const bool arrival_decides =
        is_first_try(command) && (is_first_try(urgent) || command.sequence > urgent.sequence);
    if (const std::optional<bool> is_first = is_earlier(own.key_date, urgent.submission.key_date);
        is_first && !arrival_decides) {
        return *is_first ? Order::older : Order::newer;
    }
    if (const auto& passed = urgent.submission.passed_marks) {
        std::set<TryMark> marks;
        tries_.add_marks(command, marks);
        const bool waited_here = own.ends_protection && !own.passed_marks && command.submitted &&
                                 command.sequence < urgent.sequence &&
                                 command.submitted < line_.first_taken_at(urgent) &&
                                 against_logged_try(command, passer) == Order::older;
        return waited_here || std::ranges::find_first_of(*passed, marks) != passed->end() ? Order::older
                                                                                          : Order::newer;
    }
    if (command.progress.cancelled_by == urgent.progress.ticket) {
        return Order::older;
    }
    const Order order = std::min(against_logged_try(command, passer), against_own_try(command, passer));
    if (order == Order::in_doubt && own.payload == urgent.submission.payload) {
        return Order::newer;  // it makes no difference
    }
    return order == Order::in_doubt && own.ends_protection ? Order::older : order;
}

bool Precedence::is_older(const BookedCommand& command, const Passer& passer) const {
    return order_of(command, passer) == Order::older;
}

std::vector<Passer> Precedence::passers_of(const BookedCommand& command) const {
    const Submission& own = command.submission;
    std::vector<Passer> passers;
    const std::optional<Instant> given = line_.placed_at(command);
    bool is_within_wait = given < command.submitted && is_dated(own);
    for (const auto& [sequence, urgent] : book_.urgent() | std::views::reverse) {
        const bool came_first = sequence < command.sequence;
        is_within_wait = is_within_wait && !(came_first && urgent->submitted && urgent->submitted <= given);
        const bool is_before_wait = came_first && !is_within_wait;
        if (own.targets.empty() || (is_before_wait && !own.key_date)) {
            break;
        }
        if (is_before_wait && !is_earlier(own.key_date, urgent->submission.key_date).value_or(false)) {
            continue;
        }
        const Passer next = passer(*urgent);
        if (urgent->claim != Claim::none && is_older(command, next)) {
            passers.push_back(next);
        } else if (came_first && !urgent->submitted && next.index && given >= next.given_from) {
            is_within_wait = false;
        }
    }
    return passers;
}

}  // namespace emberline
