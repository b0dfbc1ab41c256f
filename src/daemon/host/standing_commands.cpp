#include "daemon/host/standing_commands.h"

#include <ranges>

#include "core/service/command/topics.h"
#include "daemon/host/own_line.h"
#include "daemon/host/unit_condition.h"
#include "daemon/words/instruction.h"

namespace emberline {
namespace {

constexpr std::size_t search_steps_max = 8;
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

void StandingCommands::Stretch::follow(Stretch earlier) {
    for (auto& [topic, commands] : earlier.topics) {
        std::ranges::move(topics[topic], std::back_inserter(commands));
        topics[topic] = std::move(commands);
    }
    thinned.merge(earlier.thinned);
    unread_through = earlier.unread_through;
    has_gap = earlier.has_gap;
}

std::unique_ptr<StandingCommands::Reading> StandingCommands::begin_reading(Node& node, NodeId unit,
                                                                           IndexRange range) const {
    return std::make_unique<Reading>(Reading{{{.unit = unit}, range.first, range.last, entries_max_},
                                             {range.last, node.hash_at(range.last).value_or(0)}});
}

EntrySearch::Progress StandingCommands::advance(Node& node, Instant now, Reading& under_way) {
    using Progress = EntrySearch::Progress;
    EntrySearch& search = under_way.search;
    Progress progress = Progress::unfinished;
    for (std::size_t step = 0; step < search_steps_max && progress == Progress::unfinished; ++step) {
        progress = node.advance(search);
    }
    if (progress != Progress::finished) {
        return progress;
    }
    const NodeId unit = search.filter().unit.value();
    Stretch& found = under_way.read;
    found.has_gap = search.found().size() == entries_max_;
    found.unread_through = found.has_gap ? search.found().back() - 1 : 0;
    for (; under_way.taken < search.found().size(); ++under_way.taken) {
        const LogIndex index = search.found()[under_way.taken];
        service::Reading reading = node.read(now, index,
                                             {.filter = search.filter(),
                                              .proves_all = false,
                                              .may_wait = false,
                                              .effort = service::Effort::of_batch});
        ++entries_read_;
        if (const auto* const wait = std::get_if<service::NotYet>(&reading)) {
            return *wait == service::NotYet::judging ? Progress::unfinished : Progress::damaged;
        }
        if (std::holds_alternative<service::Filtered>(reading)) {  // it cannot tell the unit's zones then
            found.has_gap = true;
            found.unread_through = 0;
            break;
        }
        Entry& entry = std::get<service::Delivery>(reading).entry;
        const UnitLabel label = node.roster().label_at(unit, index);
        const std::string topic = topic_at(entry, label.kind);
        Directive command = directive_of(entry, node.freshness(now, entry), unit, label.name,
                                         std::chrono::duration<double>{pace_.real(stamp_tick)}.count());
        entry.topic = topic;
        const bool counts = !command.is_superseded ||
                            (command.kind != Directive::Kind::unsafe &&
                             may_outlast_its_rivals(node, std::bind_front(&Node::read, &node, now), entry));
        if (counts && !is_head_of_run(entry) && !is_void(entry) && !forged_.contains(entry.hash) &&
            sets_something(topic) && owes_report(entry, unit, label.kind)) {
            // A console keeps a copy for each of a zone's members.
            command.given = std::move(entry);
            command.given.proof = {};
            command.given.wording.reset();
            command.given.targets = std::vector{unit};
            command.given.superseded_at = std::vector(command.is_superseded ? 1 : 0, unit);
            found.topics[topic].push_back(std::move(command));
        }
    }
    std::ranges::for_each(found.topics | std::views::values, std::ranges::reverse);
    return Progress::finished;
}

bool StandingCommands::read_on(Node& node, Instant now, NodeId unit, LogIndex delivered) {
    Memory& memory = memories_[unit];
    const LogIndex incident = node.incident_began_at();
    const LogPosition last = memory.newer ? memory.newer->last : memory.through;
    if (last.index == 0 || memory.incident != incident || node.hash_at(last.index) != last.hash) {
        memory = {.incident = incident, .read = {.has_gap = node.first_index() > incident + 1}};
    }
    for (LogIndex first = 0;
         (first = std::max({memory.through.index + 1, incident + 1, node.first_index()})) <= delivered;) {
        if (!memory.newer) {
            memory.newer = begin_reading(node, unit, {first, delivered});
        }
        const EntrySearch::Progress progress = advance(node, now, *memory.newer);
        if (progress == EntrySearch::Progress::damaged) {
            memory = {.read = {.has_gap = true}};
        }
        if (progress != EntrySearch::Progress::finished) {
            return progress == EntrySearch::Progress::damaged;
        }
        const std::unique_ptr<Reading> newer = std::move(memory.newer);
        if (!newer->read.has_gap) {
            newer->read.follow(std::move(memory.read));
        }
        memory.through = newer->last;
        memory.read = std::move(newer->read);
    }
    return true;
}

StandingCommands::Found StandingCommands::find(Node& node, Instant now, NodeId unit, LogIndex delivered,
                                               const Appraiser& appraise) {
    if (!read_on(node, now, unit, delivered)) {
        return {.has_gap = true};
    }
    Stretch& read = memories_[unit].read;
    Found found{.has_gap = read.has_gap};
    for (auto& [topic, commands] : read.topics) {
        // Where each just follows the last, what became of them makes no difference.
        const bool is_plain = std::ranges::all_of(commands, [](const Directive& one) {
            return one.kind != Directive::Kind::call_off && !one.is_superseded && one.start == Start::due;
        });
        for (Directive& command : is_plain ? std::span<Directive>{} : std::span{commands}) {
            if (command.start != Start::due) {
                command.start = start_of(command.start_s, command.given, node.freshness(now, command.given));
            }
            command.worth = command.worth == Worth::done ? Worth::done : appraise(command.given, command);
        }
        if (keep_recent(commands, topic == siren_topic)) {
            read.thinned.insert(topic);
        }
        const Folded folded = fold(commands, topic == siren_topic);
        if (folded.wanted) {
            found.wanted[topic] = commands[*folded.wanted].given.index;
        }
        if (!folded.waiting.empty()) {
            found.waiting[topic] = commands[folded.waiting.back()].given.index;
        }
        found.has_gap |= !folded.wanted && topic != siren_topic && read.thinned.contains(topic);
    }
    return found;
}

bool StandingCommands::look_further_back(Node& node, Instant now, NodeId unit) {
    Memory& memory = memories_[unit];
    const LogIndex first = std::max(memory.incident + 1, node.first_index());
    if (memory.read.unread_through < first) {
        return true;
    }
    if (!memory.earlier || memory.earlier->last.index != memory.read.unread_through) {
        memory.earlier = begin_reading(node, unit, {first, memory.read.unread_through});
    }
    const EntrySearch::Progress progress = advance(node, now, *memory.earlier);
    if (progress == EntrySearch::Progress::finished) {
        memory.earlier->read.has_gap |= first > memory.incident + 1;
        memory.read.follow(std::move(memory.earlier->read));
    }
    if (progress != EntrySearch::Progress::unfinished) {
        memory.earlier.reset();
    }
    return !memory.earlier;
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
    memories_[unit].newer.reset();
    return false;
}

}  // namespace emberline
