#include "daemon/host/wanted_commands.h"

#include "daemon/host/bystanders.h"
#include "daemon/host/command_words.h"

namespace emberline {
namespace {

constexpr std::size_t looked_back_max = 64;  // the same thread serves the radio
constexpr std::size_t entries_remembered_max = 4096;
constexpr std::size_t zones_remembered_max = 256;
constexpr const char* separators = " \t\r\n:.,;!{}\"";

bool is_void(const Entry& entry) {
    return entry.verdict == Verdict::overridden || entry.verdict == Verdict::forged ||
           entry.verdict == Verdict::repeat;
}

bool has_outcome(const LastCommand& command) {
    return command.receipt >= ReceiptState::done;
}

bool needs_heed(const LastCommand& command) {
    return command.receipt != ReceiptState::done && command.receipt != ReceiptState::unknown;
}

bool names_position(const LastCommand& command) {
    const std::string action = action_in(command.entry.payload);
    return action == "open" || action == "close";
}

bool is_switching(const std::string& word) {
    return word == "on" || word == "off";
}

// As in "half", "gate half, light on" or "boom half, light on".
bool is_position_in(const std::vector<std::string>& state, const std::string& word) {
    const auto gives_it = [&](const std::string& topic, const std::string& position) {
        return family_of_kind(topic) == Family::barrier && position == word;
    };
    const bool has_no_other = std::ranges::count(state, Family::barrier, family_of_kind) == 0 &&
                              std::ranges::count(state, Family::barrier, family_of_action) == 0;
    return (has_no_other && !is_switching(word) && std::ranges::count(state, word) > 0) ||
           std::ranges::adjacent_find(state, gives_it) != state.end();
}

// A gate's own topic may have any name, as in "boom close", and any actions. Then only its state tells.
bool is_for_other_topic(const Bytes& payload, Family family, const std::string& state) {
    const std::vector<std::string> words = words_in(payload, separators);
    const std::vector<std::string> told = words_in({state.begin(), state.end()}, separators);
    if (!names_other_topic(payload)) {
        const std::string action = action_in(payload);
        if (family != Family::barrier) {
            return family == Family::alarm && words.size() == 1 && is_switching(action);
        }
        if (action == "stop") {
            return std::ranges::count(words, Family::alarm, family_of_kind) > 0;
        }
        const bool names_gate = !words.empty() && family_of_kind(words.front()) == Family::barrier;
        return action == "sound" ||
               (family_of_action(action) == Family::none && !names_gate && !is_position_in(told, action));
    }
    return std::ranges::count(told, Family::barrier, family_of_kind) > 0 ||
           std::ranges::none_of(words, [&](const std::string& word) {
               return family_of_action(word) == Family::barrier && std::ranges::count(told, word) > 0;
           });
}

// A unit's only position has no topic.
bool is_for_topic(const Bytes& payload, const std::string& topic) {
    if (topic.empty()) {
        std::vector<std::string> words = words_in(payload, separators);
        words.resize(!payload.empty() && payload.front() == '{' ? words.size() : 2);
        return std::ranges::count(words, Family::barrier, family_of_action) > 0;
    }
    const std::string first = topic_or_action_in(payload);
    return first == topic || family_of_action(first) == family_of_kind(topic);
}

}  // namespace

const std::set<NodeId>& WantedCommands::bystanders_of(const RosterLog& roster, const Entry& entry) {
    if (bystanders_.size() > zones_remembered_max) {
        bystanders_.clear();
    }
    const auto [found, is_new] = bystanders_.try_emplace(entry.hash);
    if (!is_new) {
        return found->second;
    }
    Submission submission{.payload = entry.payload, .zone = entry.zone ? entry.zone->name : ""};
    if (entry.wording && !entry.zone) {
        std::ranges::set_difference(entry.targets, entry.wording->members,
                                    std::back_inserter(submission.named_units.emplace()));
    }
    CommandUpdate progress{.index = entry.index};
    for (const NodeId unit : entry.zone ? roster.members(entry.zone->name, entry.index) : entry.targets) {
        progress.receipts.push_back({.target = unit});
    }
    mark_bystanders(submission, roster, progress);
    for (const Receipt& receipt : progress.receipts) {
        if (receipt.stands_by) {
            found->second.insert(receipt.target);
        }
    }
    return found->second;
}

bool WantedCommands::is_for(const RosterLog& roster, NodeId unit, bool is_gate, const LastCommand& command) {
    const Entry& entry = command.entry;
    if (is_void(entry) || void_.contains(entry.hash)) {
        return false;
    }
    const bool is_by_zone =
        entry.zone || (entry.wording && std::ranges::binary_search(entry.wording->members, unit));
    if (!is_by_zone || has_outcome(command)) {
        return true;
    }
    // A zone's "stop" names no position.
    return !(is_gate && action_in(entry.payload) == "stop") && !bystanders_of(roster, entry).contains(unit);
}

std::optional<LastCommand> WantedCommands::read(Node& node, Instant now, NodeId unit, LogIndex index) {
    ++entries_read_;
    std::optional<Entry> entry = service::unchecked_entry(node.read(now, index, {.proves_all = false}));
    if (!entry) {
        return std::nullopt;
    }
    LastCommand command = node.fate_of(std::move(*entry), unit);
    const auto& outcomes = memories_[unit].outcomes;
    if (const auto told = outcomes.find(index);
        !has_outcome(command) && told != outcomes.end() && told->second.entry.hash == command.entry.hash) {
        return told->second;
    }
    if (!has_outcome(command) && !command.is_receipt_proven) {
        command.receipt = ReceiptState::unknown;  // its outcome has gone to another console
    }
    return command;
}

bool WantedCommands::finish(Node& node, EntrySearch& search) {
    EntrySearch::Progress progress = EntrySearch::Progress::unfinished;
    for (std::size_t step = 0; step < looked_back_max && progress == EntrySearch::Progress::unfinished;
         ++step) {
        progress = node.advance(search);
    }
    entries_read_ += search.found().size();
    return progress == EntrySearch::Progress::finished;
}

WantedCommands::Choice WantedCommands::look_back(Node& node, Instant now, NodeId unit, Family family,
                                                 const std::string& state, LogIndex through) {
    Memory& memory = memories_[unit];
    if (memory.through.index == 0 || memory.through.index > through ||
        node.hash_at(memory.through.index) != memory.through.hash) {
        memory.through = {};
        memory.choice = {.has_gap = node.first_index() > 1};
    }
    if (memory.through.index == through || through < node.first_index()) {
        return memory.choice;
    }
    EntrySearch search{{.unit = unit}, memory.through.index + 1, through, looked_back_max};
    if (!finish(node, search)) {
        return {.has_gap = true};
    }
    Choice choice{.has_gap = search.found().size() == looked_back_max};
    for (const LogIndex index : search.found()) {
        const std::optional<LastCommand> command = read(node, now, unit, index);
        if (!command || search.has_doubt_within(looked_back_max)) {
            return {.has_gap = true};
        }
        if (is_for(node.roster(), unit, family == Family::barrier, *command)) {
            choice.newest = std::max(choice.newest, index);
            if (!is_for_other_topic(command->entry.payload, family, state)) {
                choice.usual = index;
                break;
            }
        }
    }
    if (!choice.has_gap) {
        choice = {std::max(choice.newest, memory.choice.newest), std::max(choice.usual, memory.choice.usual),
                  memory.choice.has_gap};
    }
    memory.through = {through, node.hash_at(through).value_or(0)};
    memory.choice = choice;
    return choice;
}

void WantedCommands::find_suspects(Node& node, Instant now, NodeId unit, const Entry& last,
                                   const std::string& state) {
    Memory& memory = memories_[unit];
    if (memory.suspects_of == std::pair{last.hash, state}) {
        return;
    }
    memory.suspects_of = {last.hash, state};
    memory.suspects.clear();
    const std::vector<std::string> told = words_in({state.begin(), state.end()}, " ,");
    std::set<std::string> topics;
    for (std::size_t place = 0; place < told.size(); ++place) {
        if (told[place] == "unknown") {
            topics.insert(place > 0 ? told[place - 1] : "");
        }
    }
    EntrySearch search{{.unit = unit}, 1, last.index, looked_back_max};
    if (!topics.empty() && !finish(node, search)) {
        memory.suspects_of = {};
    }
    for (auto index = search.found().begin(); index != search.found().end() && !topics.empty(); ++index) {
        const std::optional<LastCommand> command = read(node, now, unit, *index);
        if (!command || !is_for(node.roster(), unit, false, *command)) {
            continue;
        }
        const Bytes& payload = command->entry.payload;
        if (std::erase_if(topics, [&](const std::string& topic) { return is_for_topic(payload, topic); }) >
            0) {
            memory.suspects.push_back(*index);
        }
    }
}

WantedCommands::Wanted WantedCommands::find(Node& node, Instant now, NodeId unit, const UnitStatus& status) {
    if (!status.last_command) {
        return {.is_known = status.knows_last_command};
    }
    find_suspects(node, now, unit, status.last_command->entry, status.state.text);
    Wanted wanted = find_by_words(node, now, unit, status);
    if (wanted.command && names_position(*wanted.command) && needs_heed(*wanted.command)) {
        return wanted;
    }
    for (const LogIndex index : memories_[unit].suspects) {
        if (std::optional<LastCommand> suspect = read(node, now, unit, index);
            suspect && suspect->receipt == ReceiptState::failed && !void_.contains(suspect->entry.hash)) {
            return {std::move(suspect)};
        }
    }
    return wanted;
}

WantedCommands::Wanted WantedCommands::find_by_words(Node& node, Instant now, NodeId unit,
                                                     const UnitStatus& status) {
    const LastCommand& last = status.last_command.value();
    const std::string& state = status.state.text;
    const Family family = state == "open" || state.starts_with("close")
                              ? Family::barrier
                              : family_of_kind(node.roster().label_at(unit, end_of_log).kind);
    const bool is_gate = family == Family::barrier;
    const bool takes_last = is_for(node.roster(), unit, is_gate, last);
    const bool is_plain = takes_last && !is_for_other_topic(last.entry.payload, family, state);
    const Choice earlier =
        is_plain ? Choice{} : look_back(node, now, unit, family, state, last.entry.index - 1);

    auto& outcomes = memories_[unit].outcomes;
    std::erase_if(outcomes, [&](const auto& each) {
        return each.first != earlier.newest && each.first != earlier.usual &&
               std::ranges::count(memories_[unit].suspects, each.first) == 0;
    });
    if (has_outcome(last)) {
        outcomes[last.entry.index] = last;
    }
    if (is_plain && last.is_done_by_former_unit && names_position(last) && state.empty()) {
        return {LastCommand{last.entry}};  // nothing shows that the new unit has moved
    }
    if (is_plain) {
        return {last};
    }
    const auto at = [&](LogIndex index) { return index > 0 ? read(node, now, unit, index) : std::nullopt; };
    std::optional<LastCommand> newest = takes_last ? last : at(earlier.newest);
    std::optional<LastCommand> usual = at(earlier.usual);
    const bool has_news = newest && newest->receipt != ReceiptState::done;
    if (usual && names_position(*usual)) {
        return {has_news && !needs_heed(*usual) ? std::move(newest) : std::move(usual)};
    }
    if (usual && usual->receipt == ReceiptState::failed &&
        (family == Family::alarm || action_in(usual->entry.payload) == "sound")) {
        return {std::move(usual)};
    }
    if (!usual && (earlier.usual > 0 || earlier.has_gap) && !has_news && (is_gate || !newest)) {
        return {.is_known = false};
    }
    return {std::move(newest)};
}

bool WantedCommands::stands(NodeId unit, const Entry& checked) {
    if (is_void(checked)) {
        if (void_.size() > entries_remembered_max) {
            void_.clear();
        }
        void_.insert(checked.hash);
        memories_[unit].through = {};
    }
    return !is_void(checked);
}

}  // namespace emberline
