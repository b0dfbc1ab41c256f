#include "daemon/host/standing_commands.h"

#include "core/service/command/topics.h"
#include "daemon/host/unit_condition.h"
#include "daemon/words/instruction.h"

namespace emberline {
namespace {

constexpr std::size_t search_steps_max = 64;
constexpr std::size_t forged_remembered_max = 4096;

bool is_void(const Entry& entry) {
    return entry.verdict == Verdict::overridden || entry.verdict == Verdict::forged ||
           entry.verdict == Verdict::repeat;
}

// An entry of an earlier release may begin with any word, which is a topic only where a unit has it.
std::string topic_at(const Entry& entry, const std::string& kind) {
    const std::string topic = instruction_of(entry).topic;
    return entry.span || is_usual_topic(topic) || has_topic(kind, topic) ? topic : "";
}

}  // namespace

std::optional<StandingCommands::Found> StandingCommands::search(Node& node, Instant now, NodeId unit,
                                                                IndexRange range) {
    EntrySearch search{{.unit = unit}, range.first, range.last, entries_max_};
    EntrySearch::Progress progress = EntrySearch::Progress::unfinished;
    for (std::size_t step = 0; step < search_steps_max && progress == EntrySearch::Progress::unfinished;
         ++step) {
        progress = node.advance(search);
    }
    entries_read_ += search.found().size();
    if (progress != EntrySearch::Progress::finished) {
        return std::nullopt;
    }
    Found found{.has_gap = search.found().size() == entries_max_};
    for (const LogIndex index : search.found()) {
        service::Reading reading =
            node.read(now, index, {.filter = search.filter(), .proves_all = false, .may_wait = false});
        if (std::holds_alternative<service::Filtered>(reading)) {  // it cannot tell the unit's zones then
            found.has_gap = true;
            break;
        }
        std::optional<Entry> entry = service::unchecked_entry(std::move(reading));
        if (!entry) {
            return std::nullopt;
        }
        const std::string kind = node.roster().label_at(unit, index).kind;
        entry->topic = topic_at(*entry, kind);
        if (!is_void(*entry) && !forged_.contains(entry->hash) && !is_superseded_at(*entry, unit) &&
            sets_something(entry->topic) && owes_report(*entry, unit, kind)) {
            found.last.emplace(entry->topic, index);
        }
    }
    return found;
}

const StandingCommands::Found& StandingCommands::find(Node& node, Instant now, NodeId unit,
                                                      LogIndex delivered) {
    Memory& memory = memories_[unit];
    const LogIndex incident = node.incident_began_at();
    if (memory.through.index == 0 || memory.incident != incident ||
        node.hash_at(memory.through.index) != memory.through.hash) {
        memory = {.incident = incident, .found = {.has_gap = node.first_index() > incident + 1}};
    }
    const LogIndex first = std::max({memory.through.index + 1, incident + 1, node.first_index()});
    if (first > delivered) {
        return memory.found;
    }
    std::optional<Found> newer = search(node, now, unit, {first, delivered});
    if (!newer) {
        memory = {.found = {.has_gap = true}};
        return memory.found;
    }
    if (!newer->has_gap) {
        newer->last.merge(memory.found.last);
        newer->has_gap = memory.found.has_gap;
    }
    memory.through = {delivered, node.hash_at(delivered).value_or(0)};
    memory.found = std::move(*newer);
    return memory.found;
}

bool StandingCommands::stands(NodeId unit, const Entry& checked) {
    if (!is_void(checked)) {
        return true;
    }
    if (forged_.size() > forged_remembered_max) {
        forged_.clear();
    }
    forged_.insert(checked.hash);
    memories_[unit].through = {};
    return false;
}

}  // namespace emberline
