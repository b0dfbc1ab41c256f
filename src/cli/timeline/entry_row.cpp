#include "cli/timeline/entry_row.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/operate/log_writer.h"
#include "core/base/names.h"
#include "core/entry/admin_record.h"
#include "daemon/api/command_outcome.h"
#include "table/text.h"

namespace emberline {
namespace {

std::string names_of(const auto& ids, const Directory& units) {
    std::vector<std::string> names;
    std::ranges::transform(ids, std::back_inserter(names), [&](NodeId id) { return units.name_of(id); });
    return printable(fmt::to_string(fmt::join(names, ", ")));
}

std::string label_words(const UnitLabel& label) {
    return fmt::format("node {} {}, in {}", fmt::underlying(label.id),
                       label.name.empty() ? "has no name" : "is " + label.name,
                       label.zones.empty() ? "no zone" : fmt::to_string(fmt::join(label.zones, " and ")));
}

// The roster then ignores the label in a unit's enrolment.
bool was_labelled_before(LogIndex index, NodeId id, const FormerLabels& former) {
    return former.until.lower_bound({id, 1}) != former.until.lower_bound({id, index});
}

bool describe_order(const Entry& entry, const Directory& units, const FormerLabels& former,
                    TimelineRow& row) {
    std::vector<std::string> changes;
    std::set<NodeId> ids;
    if (const auto enrolment = read_order_as<Enrolment>(entry.payload)) {
        ids.insert(enrolment->id);
        changes.push_back(fmt::format("a new unit is node {}", fmt::underlying(enrolment->id)));
        if (enrolment->label && !was_labelled_before(entry.index, enrolment->id, former)) {
            changes.push_back(label_words(*enrolment->label));
        }
    } else if (const auto record = read_order_as<UnitRecord>(entry.payload)) {
        for (const auto& [id, generation] : record->retired) {
            ids.insert(id);
            changes.push_back(fmt::format("node {} is retired", fmt::underlying(id)));
        }
        for (const NodeId id : record->voided) {
            if (ids.insert(id).second) {
                changes.push_back(fmt::format("node {} is revoked", fmt::underlying(id)));
            }
        }
        for (const auto& [id, key] : record->consoles) {
            ids.insert(id);
            changes.push_back(fmt::format("console {} has a new key", fmt::underlying(id)));
        }
        for (const Amendment& amendment : record->amended) {
            if (!record->retired.contains(amendment.label.id)) {
                ids.insert(amendment.label.id);
                changes.push_back(label_words(amendment.label));
            }
        }
    } else if (read_order_as<NewIncident>(entry.payload) == NewIncident{entry.index - 1}) {
        row.kind = "incident";
        row.text = "a new incident begins";
        row.outcome.clear();
        return true;
    } else {
        return false;
    }
    row.kind = "roster";
    row.targets = names_of(ids, units);
    row.text = changes.empty() ? "an order that names no unit, as for a new key"
                               : printable(fmt::to_string(fmt::join(changes, "; ")));
    return true;
}

void describe_command(const Entry& entry, const EntryRecord& record, TimelineRow& row) {
    if (entry.verdict == Verdict::repeat) {
        row.outcome = "repeat";
        row.detail = "another try of an earlier command, so no unit acts on it";
    } else if (entry.verdict == Verdict::overridden || entry.verdict == Verdict::forged) {
        row.outcome = "failed";
        row.detail = fmt::format("it is {}, so no unit acts on it", name_of(entry.verdict, verdict_names));
    } else if (entry.verdict == Verdict::unknown) {
        row.outcome = "unknown";
        row.detail = "no logbook can tell whether it applies. " + receipts_in_words(entry, record);
    } else if (record.receipts.empty()) {
        row.outcome = "sent";
        row.detail =
            entry.targets.empty() && !entry.zone ? "it names no unit" : "no logbook has its receipts";
        row.detail += entry.verdict == Verdict::unproven ? "; it is unproven" : "";
    } else {
        row.outcome = outcome_of(
            {{"state", "accepted"}, {"verdict", "applies"}, {"receipts", Document::parse(record.receipts)}});
        row.detail = receipts_in_words(entry, record);
    }
}

}  // namespace

std::optional<TimelineRow> entry_row(const LogLine& line, const Directory& units, const FormerLabels& former,
                                     std::optional<bool> is_in_force) {
    const Entry& entry = line.entry;
    const EntryRecord record = line.record.value_or(EntryRecord{});
    TimelineRow row{.time = printable(record.time),
                    .time_from = time_source(record),
                    .kind = "command",
                    .index = entry.index,
                    .console = entry.console};
    if (entry.verdict == Verdict::order) {
        const char* const otherwise = is_in_force ? "not in force" : "unknown";
        row.outcome = is_in_force == true ? "in force" : otherwise;
        return describe_order(entry, units, former, row) ? std::optional{row} : std::nullopt;
    }
    row.text = payload_text(entry.payload);
    row.subject = printable(entry.subject);
    row.targets = entry.zone ? targets_of(entry) : names_of(entry.targets, units);
    describe_command(entry, record, row);
    // The log tells this, with no receipts.
    if (!entry.superseded_at.empty()) {
        row.outcome = row.outcome == "sent" ? "overtaken" : row.outcome;
        row.detail = fmt::format("superseded at {} by entry {}. {}", names_of(entry.superseded_at, units),
                                 fmt::join(entry.superseded_by, ", "), row.detail);
    }
    return row;
}

}  // namespace emberline
