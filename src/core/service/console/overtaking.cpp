#include "core/service/console/overtaking.h"

namespace emberline {

namespace {

bool is_to_zone(const BookedCommand& command) {
    return !command.submission.zone.empty();
}

// Id 0 stands for the unknown members of its own command's zone.
bool takes(const BookedCommand& urgent, const BookedCommand& routine, NodeId target, bool is_outdated) {
    const bool is_same_zone = is_to_zone(urgent) && urgent.submission.zone == routine.submission.zone;
    return target == no_node ? is_same_zone
                             : std::ranges::binary_search(urgent.submission.targets, target) &&
                                   (is_same_zone || !is_to_zone(urgent) || !is_outdated);
}

void note_strangers(BookedCommand& routine, const BookedCommand& urgent) {
    if (!is_to_zone(routine) || is_to_zone(urgent)) {
        return;
    }
    for (const NodeId target : urgent.submission.targets) {
        // One more than can travel is enough to show that they cannot.
        if (!std::ranges::binary_search(routine.submission.targets, target) &&
            routine.strangers.size() <= targets_max) {
            routine.strangers.insert(target);
            routine.passed_by = urgent.progress.ticket;
        }
    }
}

}  // namespace

Overtaking overtake(BookedCommand& routine, const BookedCommand& urgent, bool is_outdated) {
    note_strangers(routine, urgent);
    std::vector<Receipt>& receipts = routine.progress.receipts;
    bool has_lost = false;
    for (Receipt& receipt : receipts) {
        if (receipt.state != ReceiptState::cancelled && takes(urgent, routine, receipt.target, is_outdated)) {
            receipt.state = ReceiptState::cancelled;
            has_lost = true;
        }
    }
    if (!has_lost) {
        return Overtaking::spared;
    }
    // A condition speaks of all its targets, and the urgent command breaks it. A command to a zone can leave
    // out only so many members.
    const std::size_t left = remaining_targets(routine).size();
    if (routine.submission.if_quiet_since || left == 0 ||
        (is_to_zone(routine) && receipts.size() - left > exceptions_max(routine.submission))) {
        withdraw_all_targets(routine);
        return Overtaking::lost_all;
    }
    return Overtaking::lost_some;
}

void withdraw_all_targets(BookedCommand& routine) {
    for (Receipt& receipt : routine.progress.receipts) {
        receipt.state = ReceiptState::cancelled;
    }
}

bool may_overtake(const BookedCommand& routine, const BookedCommand& urgent, bool is_outdated) {
    TargetReach reach{is_outdated};
    reach.add(urgent);
    return !routine.submission.urgent && routine.sequence < urgent.sequence &&
           (reach.may_meet(routine) || (is_to_zone(routine) && !is_to_zone(urgent)));
}

bool leave_out_strangers(const BookedCommand& routine, Entry& entry) {
    if (routine.strangers.empty()) {
        return true;
    }
    std::vector<NodeId>& except = entry.zone.value().except;
    const std::size_t room = std::max(except.size(), exceptions_max(routine.submission));
    except.insert(except.end(), routine.strangers.begin(), routine.strangers.end());
    const bool all_fit = except.size() <= room;
    except.resize(std::min(except.size(), room));
    std::ranges::sort(except);
    return all_fit;
}

bool TargetReach::may_reach_any(const BookedCommand& command) const {
    return is_outdated_ && is_to_zone(command);
}

void TargetReach::add(const BookedCommand& command) {
    has_all_ = has_all_ || may_reach_any(command);
    for (const NodeId target : remaining_targets(command)) {
        units_.insert(target);
    }
}

bool TargetReach::may_meet(const BookedCommand& command) const {
    const std::vector<NodeId>& targets = command.submission.targets;
    return !units_.empty() && !targets.empty() &&
           (has_all_ || may_reach_any(command) ||
            std::ranges::any_of(targets, [&](NodeId target) { return units_.contains(target); }));
}

}  // namespace emberline
