#include "daemon/api/unit_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/api/command_goal.h"
#include "daemon/api/cursor_check.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/target_words.h"
#include "daemon/words/instruction.h"
#include "daemon/words/position.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds census_poll_gap{200};
constexpr std::size_t rows_at_once_max = 32;  // the same thread serves the radio
constexpr std::uint64_t reads_at_once_max = 128;
constexpr std::chrono::seconds judging_patience{5};  // a row that takes longer says `unknown`
constexpr std::size_t looked_back_max = 64;
constexpr std::chrono::minutes condition_life{2};  // as a census's result
constexpr const char* collection_start = R"({"type":"FeatureCollection","features":[)"
                                         "\n";

Document label_document(const UnitLabel& label) {
    Document document;
    document["node"] = label.id;
    document["name"] = text_or_null(label.name);
    document["zones"] = label.zones;
    document["kind"] = text_or_null(label.kind);
    add_topics(document, label.kind);
    document["latitude"] = label.place ? Document(label.place->latitude) : Document{};
    document["longitude"] = label.place ? Document(label.place->longitude) : Document{};
    return document;
}

Document last_command_document(const LastCommand& last, std::optional<Duration> age) {
    const Entry& entry = last.entry;
    Document document;
    document["index"] = entry.index;
    document["console"] = entry.console;
    document["text"] = payload_text(entry.payload);
    const Instruction instruction = instruction_of(entry);
    document["action"] = text_or_null(instruction.fault.empty() ? printable(instruction.action) : "");
    document["age_max_s"] = seconds_or_null(age);
    document["zone"] = entry.zone ? Document(entry.zone->name) : Document{};
    document["verdict"] = name_of(entry.verdict, verdict_names);
    document["receipt"] = name_of(last.receipt, receipt_state_names);
    document["receipt_proven"] = last.is_receipt_proven;
    document["reason"] = text_or_null(printable(last.reason));
    return document;
}

Document topic_document(const TopicView& view, Condition condition) {
    const std::string side = view.topic == gate_topic ? action_for(view.position) : "";
    Document document;
    document["topic"] = text_or_null(view.topic);
    document["condition"] = name_of(condition, condition_names);
    document["ready"] = view.is_ready ? Document(*view.is_ready) : Document{};
    document["position"] = text_or_null(printable(view.position));
    document["side"] = text_or_null(side == "open" || side == "close" ? side : "");
    document["wanted"] = view.wanted ? last_command_document(*view.wanted, view.age.age_max) : Document{};
    document["wanted_known"] = view.knows_wanted;
    return document;
}

void add_status(Document& document, const UnitStatus& status, std::optional<Duration> command_age) {
    const std::optional<std::uint8_t> battery = status.state.battery_percent;
    document["heard"] = status.heard ? Document(*status.heard) : Document{};
    document["heard_age_s"] = seconds_or_null(status.heard_age);
    document["battery"] = battery ? Document(*battery) : Document{};
    document["battery_age_s"] = seconds_or_null(status.battery_age);
    document["state"] = text_or_null(printable(status.state.text));
    document["state_age_s"] = seconds_or_null(status.state_age);
    document["last_command"] =
        status.last_command ? last_command_document(*status.last_command, command_age) : Document{};
    document["last_command_known"] = status.knows_last_command;
}

// The unit has said since that command's start that it wants an earlier one, or none.
bool is_passed_over(const UnitStatus& unit, const Entry& entry, std::optional<double> start_s,
                    const Freshness& age) {
    const auto told = std::ranges::find(unit.state.topics, entry.topic, &TopicReport::name);
    return told != unit.state.topics.end() && told->index < entry.index && unit.battery_age &&
           start_of(start_s.value_or(0) + std::chrono::duration<double>{*unit.battery_age}.count(), entry,
                    age) == Start::due;
}

// RFC 7946. Map programs want flat properties, and the same ones in every feature.
Document feature_of(Document row) {
    Document feature;
    feature["type"] = "Feature";
    feature["id"] = row["node"];
    feature["geometry"] = nullptr;
    if (!row["latitude"].is_null()) {
        feature["geometry"]["type"] = "Point";
        feature["geometry"]["coordinates"] = Document::array({row["longitude"], row["latitude"]});
    }
    Document last = std::move(row["last_command"]);
    Document wanted = std::move(row["wanted"]);
    for (const char* const moved : {"latitude", "longitude", "last_command", "wanted", "by_topic"}) {
        row.erase(moved);
    }
    for (const char* const list : {"zones", "topics"}) {
        row[list] = fmt::to_string(fmt::join(row[list].get<std::vector<std::string>>(), ";"));
    }
    for (const char* const field :
         {"index", "console", "text", "age_max_s", "verdict", "receipt", "reason"}) {
        row[std::string{"last_command_"} + field] = std::move(last[field]);
        row[std::string{"wanted_"} + field] = std::move(wanted[field]);
    }
    feature["properties"] = std::move(row);
    return feature;
}

}  // namespace

struct UnitRoutes::Row {
    NodeId id{};
    UnitStatus status;
    std::optional<Duration> command_age;
    std::vector<TopicView> topics;
};

UnitRoutes::UnitRoutes(NodeHost& host, OwnTopics& own, StatusHandler on_status)
    : host_(host), own_(own), on_status_(std::move(on_status)), standing_(looked_back_max, host.pace()) {}

void UnitRoutes::list_nodes(const HttpRequest& request, const ExchangePointer& exchange) {
    read_table(request, exchange, Form::rows);
}

void UnitRoutes::map_nodes(const HttpRequest& request, const ExchangePointer& exchange) {
    read_table(request, exchange, Form::features);
}

void UnitRoutes::read_table(const HttpRequest& request, const ExchangePointer& exchange, Form form) {
    const QueryOptions options{request, {"target", "wait", "timeout_s", "stale"}};
    const bool waits = options.flag("wait");
    const Duration patience =
        options.seconds("timeout_s", patience_max).value_or(host_.pace().real(census_patience));
    Reader wanted{.exchange = exchange,
                  .filter = parse_filter(options.text("target"), {}, host_.node().roster()),
                  .form = form,
                  .waits_until = WallClock::now() + (waits ? patience : Duration{})};
    if (host_.config().role != Role::console) {
        exchange->reply(
            error_response(HttpStatus::conflict, "not_a_console", "only a console knows the other units"));
    } else if (!wanted.filter.zone.empty() && units_in(wanted.filter).empty()) {
        throw InputError("this console's roster has no such zone");
    } else if (auto refusal = refusal_until_caught_up(host_.node(), options)) {
        exchange->reply(std::move(*refusal));
    } else if (const ReaderPointer reader = readers_.add(std::move(wanted))) {
        host_.soon([this, reader, waits](Node& node, Instant now) {
            node.want_census(now, waits);
            begin_after_census(reader);
        });
    }
}

void UnitRoutes::list_roster(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    if (const ReaderPointer reader = readers_.add({.exchange = exchange, .form = Form::labels})) {
        begin_after_census(reader);
    }
}

void UnitRoutes::begin_after_census(const ReaderPointer& reader) {
    if (host_.node().awaits_census() && WallClock::now() < reader->waits_until) {
        reader->exchange->after(census_poll_gap, [this, reader] { begin_after_census(reader); });
        return;
    }
    reader->units = reader->form == Form::labels ? host_.node().roster().units() : units_in(reader->filter);
    std::ranges::reverse(reader->units);
    reader->waits_until = WallClock::now() + judging_patience;
    reader->exchange->set_bounded_as(reader->form == Form::features ? geojson_type : json_lines_type);
    host_.soon([this, reader](Node& node, Instant now) { send_part(reader, node, now); });
}

std::vector<NodeId> UnitRoutes::units_in(const EntryFilter& filter) const {
    if (filter.unit) {
        return {*filter.unit};
    }
    return filter.zone.empty() ? host_.node().units()
                               : host_.node().roster().members(plain_name(filter.zone));
}

StandingCommands::Found UnitRoutes::find_standing(Node& node, Instant now, NodeId unit,
                                                  const UnitStatus& status) {
    const auto appraise = [&](const Entry& entry, const Directive& command) {
        const ReceiptState receipt = node.fate_of(entry, unit).receipt;
        if (receipt == ReceiptState::done || receipt == ReceiptState::disputed) {
            return Worth::done;
        }
        const bool is_bad = receipt == ReceiptState::failed ||
                            is_passed_over(status, entry, command.start_s, host_.freshness(now, entry));
        return is_bad ? Worth::bad : Worth::no_record;
    };
    StandingCommands::Found found = standing_.find(node, now, unit, host_.delivered(), appraise);
    for (const TopicReport& told : status.state.topics) {  // a unit looks further back
        const bool waits = found.waiting.contains(told.name) && found.waiting.at(told.name) == told.index;
        if (found.has_gap && !waits && told.index > node.incident_began_at() &&
            told.index <= host_.delivered() && told.index >= node.first_index() &&
            told.mark == mark_of(node.hash_at(told.index).value_or(0))) {
            found.wanted.emplace(told.name, told.index);
        }
    }
    return found;
}

UnitRoutes::Row UnitRoutes::read_row(Node& node, Instant now, NodeId unit,
                                     std::vector<service::Delivery>& entries) {
    const auto read = [&](LogIndex index) {
        service::Reading reading = host_.read(now, index);
        auto* const delivery = std::get_if<service::Delivery>(&reading);
        return delivery != nullptr ? &entries.emplace_back(std::move(*delivery)) : nullptr;
    };
    Row row{unit, host_.unit(now, unit)};
    UnitStatus& status = row.status;
    on_status_(unit, status);
    if (const auto* const last = status.last_command ? read(status.last_command->entry.index) : nullptr) {
        row.command_age = last->freshness.age_max;
    } else if (std::exchange(status.last_command, std::nullopt)) {
        status.knows_last_command = false;
    }
    const StandingCommands::Found found = find_standing(node, now, unit, status);
    LogIndex newest = 0;
    std::set<std::string> commanded;
    for (const auto* const commands : {&found.wanted, &found.waiting}) {
        for (const auto& [topic, index] : *commands) {
            newest = std::max(newest, index);
            commanded.insert(topic);
        }
    }
    if (found.wanted.contains("") && found.wanted.at("") < newest) {
        commanded.erase("");  // no later command would ever replace a mistyped one
    }
    const auto add_view = [&](TopicView view, const std::map<std::string, LogIndex>& commands) {
        const auto standing = commands.find(view.topic);
        const auto* const wanted = standing != commands.end() ? read(standing->second) : nullptr;
        view.knows_wanted = wanted != nullptr || (standing == commands.end() && !found.has_gap);
        if (wanted != nullptr) {
            view.set_wanted(node.fate_of(wanted->entry, unit), wanted->freshness, status);
            view.is_from_elsewhere = wanted->entry.console != host_.config().id;
            view.is_last = wanted->entry.index == newest;
        }
        row.topics.push_back(std::move(view));
    };
    // A command that waits gets a view of its own, after that of the one which holds.
    for (const TopicView& view :
         views_of(node.roster().label_at(unit, end_of_log).kind, status.state, commanded)) {
        if (found.wanted.contains(view.topic) || !found.waiting.contains(view.topic)) {
            add_view(view, found.wanted);
        }
        if (found.waiting.contains(view.topic)) {
            add_view(view, found.waiting);
        }
    }
    return row;
}

std::vector<std::pair<TopicView, Condition>> UnitRoutes::judge_topics(Row& row,
                                                                      std::vector<Entry>::iterator& checked) {
    const RosterLog& roster = host_.node().roster();
    std::vector<std::pair<TopicView, Condition>> views;
    for (TopicView& view : row.topics) {
        if (view.wanted) {
            view.wanted->entry = std::move(*checked++);
        }
        if (view.wanted && standing_.stands(row.id, view.wanted->entry)) {
            const Instruction instruction = instruction_of(view.wanted->entry);
            view.action = view.topic.empty() || !instruction.fault.empty() ? "" : instruction.action;
            if (const auto start_s =
                    start_for(instruction, row.id, roster.name_at(row.id, view.wanted->entry.index))) {
                view.start = std::chrono::duration<double>{*start_s};
            }
        } else if (std::exchange(view.wanted, std::nullopt)) {
            view.knows_wanted = false;
        }
        const Condition condition = condition_of(view, row.status, host_.config().radio.slowdown);
        if (views.empty() || views.back().first.topic != view.topic) {
            views.emplace_back(std::move(view), condition);
        } else if (condition <= views.back().second) {  // one that waits hides no trouble
            views.back() = {std::move(view), condition};
        }
    }
    return views;
}

Document UnitRoutes::judge(Row row, std::vector<Entry>::iterator& checked) {
    const RosterLog& roster = host_.node().roster();
    Document document = label_document(roster.directory().label_of(row.id));
    if (row.status.last_command) {
        row.status.last_command->entry = std::move(*checked++);
    }
    add_status(document, row.status, row.command_age);
    Document topics = Document::array();
    Document gravest{{"wanted", nullptr}, {"wanted_known", row.status.knows_last_command}};
    std::optional<std::pair<Condition, bool>> gravity;
    Condition worst = condition_of(row.status);
    document["condition"] = document["condition_topic"] = document["ready"] = nullptr;
    for (const auto& [view, condition] : judge_topics(row, checked)) {
        topics.push_back(topic_document(view, condition));
        if (const std::pair rank{condition, !view.wanted}; !gravity || rank < *gravity) {
            gravity = rank;
            gravest = topics.back();
        }
        if (condition < worst) {
            worst = condition;
            document["condition_topic"] = text_or_null(view.topic);
        }
        if (view.is_ready && document["ready"] != false) {
            document["ready"] = *view.is_ready;
        }
    }
    document["condition"] = name_of(worst, condition_names);
    document["wanted"] = std::move(gravest["wanted"]);
    document["wanted_known"] = std::move(gravest["wanted_known"]);
    document["by_topic"] = std::move(topics);
    shown_[row.id] = {worst, WallClock::now()};
    return document;
}

std::map<Condition, std::size_t> UnitRoutes::conditions() const {
    std::map<Condition, std::size_t> counts;
    for (const auto& [unit, shown] : shown_) {
        if (WallClock::now() - shown.second < host_.pace().real(condition_life) &&
            !host_.node().roster().holder(unit).is_retired) {
            ++counts[shown.first];
        }
    }
    return counts;
}

// A forged command must not pass for a unit's last true one, so proofs are checked first.
void UnitRoutes::send_part(const ReaderPointer& reader, Node& node, Instant now) {
    const bool has_status = reader->form != Form::labels;
    std::vector<Row> rows;
    std::vector<service::Delivery> entries;
    std::map<NodeId, Duration> event_ages;  // of each unit's newest
    for (const HeardEvent& event : has_status ? node.events(now) : std::vector<HeardEvent>{}) {
        event_ages[event.unit] = host_.pace().real(event.age);
    }
    const std::uint64_t reads_end = standing_.entries_read() + reads_at_once_max;
    for (; !reader->units.empty() && rows.size() < rows_at_once_max && standing_.entries_read() < reads_end;
         reader->units.pop_back()) {
        const NodeId unit = reader->units.back();
        if (has_status && WallClock::now() < reader->waits_until &&
            !standing_.read_on(node, now, unit, host_.delivered())) {
            break;
        }
        rows.push_back(has_status ? read_row(node, now, unit, entries) : Row{unit});
        // A unit tells of trouble by an event at once, and in its report only at the next census.
        if (Row& row = rows.back();
            !row.topics.empty() && event_ages.contains(unit) && event_ages.at(unit) < row.status.state_age) {
            std::ranges::for_each(row.topics, [](TopicView& view) { view.is_outdated = true; });
            node.want_census(now, row.status.heard != false);
        }
    }
    if (rows.empty() && !reader->units.empty()) {
        return stream_part(reader, "");
    }
    if (!rows.empty() && WallClock::now() < reader->waits_until) {
        reader->waits_until = WallClock::now() + judging_patience;
    }
    host_.checker().check(std::move(entries), [this, reader, rows, has_status](std::vector<Entry> checked) {
        auto next = checked.begin();
        std::vector<Document> documents;
        for (const Row& row : rows) {
            documents.push_back(has_status
                                    ? judge(row, next)
                                    : label_document(host_.node().roster().directory().label_of(row.id)));
        }
        stream_part(reader, lines_of(*reader, std::move(documents)));
    });
}

std::string UnitRoutes::lines_of(Reader& reader, std::vector<Document> rows) {
    const bool is_map = reader.form == Form::features;
    std::string lines = is_map && !reader.has_begun ? collection_start : "";
    for (Document& row : rows) {
        lines += is_map && std::exchange(reader.has_begun, true) ? "," : "";
        lines += to_line(is_map ? feature_of(std::move(row)) : std::move(row));
    }
    return is_map && reader.units.empty() ? lines + "]}\n" : lines;
}

void UnitRoutes::stream_part(const ReaderPointer& reader, std::string lines) {
    reader->exchange->stream(std::move(lines), [this, reader] {
        if (reader->units.empty()) {
            reader->exchange->end_stream();
        } else {
            host_.soon([this, reader](Node& node, Instant later) { send_part(reader, node, later); });
        }
    });
}

void UnitRoutes::report_state(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"battery", "state", "topic", "guess", "move", "done"}};
    const std::optional<std::string> state = options.text("state");
    const std::optional<std::string> guess = options.text("guess");
    const std::string topic = options.text("topic") ? read_topic(*options.text("topic")) : "";
    const std::optional<std::string> level = options.text("battery");
    std::optional<std::uint8_t> battery;
    if (level && !level->empty()) {
        battery =
            std::min<std::uint64_t>(options.whole_number("battery", 0).value(), battery_percent_max + 1);
    }
    if (const auto fault = state_fault({battery, state.value_or(guess.value_or(""))})) {
        throw InputError(*fault);
    }
    if (!request.body.empty()) {
        throw InputError("give battery and state as options, and no body");
    }
    const std::optional<std::string> move = options.text("move");
    if (((guess || move) && topic.empty()) || (guess && state) || short_text_fault(move.value_or(""))) {
        throw InputError("a guess needs a topic and no state, and a move needs a topic and a short name");
    }
    const std::optional<std::string> done = options.text("done");
    const std::optional<EntryName> in_force =
        done ? std::optional{read_entry_name("done", *done, options, "hash")} : std::nullopt;
    if (in_force && in_force->hash && !refusal_of_name(host_, *in_force)) {
        own_.recall_done(in_force->index);
    }
    if (move) {
        own_.note_move(topic, *move);
    }
    if (guess) {
        own_.guess(topic, *guess);
    } else if (state) {
        own_.post(topic, *state);
    }
    if (level) {
        own_.set_battery(battery);
    }
    Document answer{{"reported", true}};
    if (!topic.empty()) {
        answer["state"] = text_or_null(own_.position_of(topic));
    }
    // A program that names its move says so again and again, and must not wait for the card before a "close".
    host_.soon([this, exchange, answer, waits = state && !move](Node& node, Instant) {
        const WriteId write = own_.save(node);
        host_.once_saved(waits ? write : 0, [exchange, answer](bool is_saved) {
            exchange->reply(is_saved
                                ? HttpResponse{.body = to_line(answer)}
                                : error_response(HttpStatus::unavailable, "disk_failing",
                                                 "this node shows the state, but a restart would lose it"));
        });
    });
}

}  // namespace emberline
