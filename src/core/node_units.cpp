// What a node says of itself in a census, and what a console makes of all that it knows of a unit.
#include <set>

#include "core/base/require.h"
#include "core/node_parts.h"

namespace emberline {

void Node::report_state(UnitState state) {
    if (const std::optional<std::string> fault = state_fault(state)) {
        throw InputError(*fault);
    }
    parts_->state_ = std::move(state);
}

void Node::want_census(Instant now, bool eager) {
    if (parts_->console_) {
        parts_->census_.want(now, parts_->transport_->mesh_time(now), eager);
        parts_->follow_up_change(now);
    }
}

bool Node::awaits_census() const {
    return parts_->census_.is_wanted();
}

std::vector<NodeId> Node::units() const {
    const std::vector<NodeId> listed = units_on_roster(parts_->config_);
    std::set<NodeId> units{listed.begin(), listed.end()};
    // An id that a whole roster lacks is a slip of the keyboard, until something answers to it.
    const bool may_lack_units = parts_->config_.roster.empty() || parts_->roster_revision_.is_outdated();
    for (const NodeId unit : parts_->log_.units_named()) {
        if (may_lack_units || parts_->receipt_board_.sheet_of(unit)) {
            units.insert(unit);
        }
    }
    for (const auto& [unit, row] : parts_->census_.table().rows()) {
        units.insert(unit);
    }
    return {units.begin(), units.end()};
}

UnitStatus Node::unit(Instant now, NodeId id) {
    Parts& parts = *parts_;
    UnitStatus status = parts.census_.status_of(id, parts.transport_->mesh_time(now));
    if (status.state_age) {
        status.bundle = parts.census_.table().rows().at(id).report.bundle;
    }
    EntrySearch search{{.unit = id}, 1, parts.log_.delivered(), 1};
    const bool is_finished = advance(search) == EntrySearch::Progress::finished;
    if (search.found().empty()) {
        status.knows_last_command = is_finished && first_index() == 1;
    } else if (auto last =
                   service::unchecked_entry(read(now, search.found().front(), {.proves_all = false}))) {
        status.last_command = parts.fate_of(std::move(*last), id);
    } else {
        status.knows_last_command = false;
    }
    return status;
}

UnitReport Node::Parts::own_report() const {
    const ReceiptSheet& known = receipt_writer_.known();
    return {state_,
            known.through,
            std::max(receipt_for(known, known.through), ReceiptState::delivered),
            reason_for(known, known.through),
            {true, code_of_zones(config_.directory.label_of(config_.id))},
            known.through > 0 ? receipt_writer_.mark_at(known.through) : LogMark::none};
}

// As at the command's sender, a receipt only moves forward and the first outcome stands.
LastCommand Node::Parts::fate_of(Entry entry, NodeId unit) const {
    LastCommand last{std::move(entry)};
    const LogIndex index = last.entry.index;
    const auto learn = [&last](ReceiptState receipt, const std::string& reason) {
        last.receipt = last.receipt < ReceiptState::done ? std::max(last.receipt, receipt) : last.receipt;
        last.reason = last.reason.empty() && last.receipt == ReceiptState::failed ? reason : last.reason;
    };
    if (console_ && last.entry.console == config_.id) {
        const auto [receipt, reason] = console_->receipt_of(last.entry, unit);
        learn(receipt, reason);
    }
    if (const std::optional<ReceiptSheet> sheet = receipt_board_.sheet_of(unit)) {
        learn(receipt_for(*sheet, index), reason_for(*sheet, index));
    }
    const auto& rows = census_.table().rows();
    if (const auto row = rows.find(unit); row != rows.end() && row->second.report.index == index &&
                                          row->second.report.mark == mark_of(last.entry.hash)) {
        learn(row->second.report.receipt, row->second.report.reason);
    }
    if (last.receipt == ReceiptState::done && std::ranges::count(health_.twins(), unit) > 0) {
        last.receipt = ReceiptState::disputed;
    }
    return last;
}

}  // namespace emberline
