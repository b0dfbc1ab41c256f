#include "daemon/api/unit_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "daemon/api/command_goal.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/target_words.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds census_poll_gap{200};
constexpr std::size_t rows_at_once_max = 32;  // the same thread serves the radio
constexpr std::uint64_t reads_at_once_max = 128;
constexpr const char* collection_start = R"({"type":"FeatureCollection","features":[)"
                                         "\n";

struct Row {
    NodeId id{};
    UnitStatus status;
    std::optional<Duration> command_age;
    WantedCommands::Wanted wanted;
    std::optional<Duration> wanted_age;
};

Document label_document(const UnitLabel& label) {
    Document document;
    document["node"] = label.id;
    document["name"] = text_or_null(label.name);
    document["zones"] = label.zones;
    document["kind"] = text_or_null(label.kind);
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
    document["age_max_s"] = seconds_or_null(age);
    document["zone"] = entry.zone ? Document(entry.zone->name) : Document{};
    document["verdict"] = name_of(entry.verdict, verdict_names);
    document["receipt"] = name_of(last.receipt, receipt_state_names);
    document["receipt_proven"] = last.is_receipt_proven;
    document["reason"] = text_or_null(printable(last.reason));
    return document;
}

void add_status(Document& document, const Row& row) {
    const UnitStatus& status = row.status;
    const std::optional<std::uint8_t> battery = status.state.battery_percent;
    document["heard"] = status.heard ? Document(*status.heard) : Document{};
    document["heard_age_s"] = seconds_or_null(status.heard_age);
    document["battery"] = battery ? Document(*battery) : Document{};
    document["battery_age_s"] = seconds_or_null(status.battery_age);
    document["state"] = text_or_null(printable(status.state.text));
    document["state_age_s"] = seconds_or_null(status.state_age);
    document["last_command"] =
        status.last_command ? last_command_document(*status.last_command, row.command_age) : Document{};
    document["last_command_known"] = status.knows_last_command;
    document["wanted"] =
        row.wanted.command ? last_command_document(*row.wanted.command, row.wanted_age) : Document{};
    document["wanted_known"] = row.wanted.is_known;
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
    for (const char* const moved : {"latitude", "longitude", "last_command", "wanted"}) {
        row.erase(moved);
    }
    row["zones"] = fmt::to_string(fmt::join(row["zones"].get<std::vector<std::string>>(), ";"));
    for (const char* const field :
         {"index", "console", "text", "age_max_s", "verdict", "receipt", "reason"}) {
        row[std::string{"last_command_"} + field] = std::move(last[field]);
        row[std::string{"wanted_"} + field] = std::move(wanted[field]);
    }
    feature["properties"] = std::move(row);
    return feature;
}

}  // namespace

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

// A forged command must not pass for a unit's last true one, so proofs are checked first.
void UnitRoutes::send_part(const ReaderPointer& reader, Node& node, Instant now) {
    std::vector<Row> rows;
    std::vector<service::Delivery> entries;
    const auto read = [&](std::optional<LastCommand>& command, bool& is_known) -> std::optional<Duration> {
        if (!command) {
            return std::nullopt;
        }
        service::Reading reading = host_.read(now, command->entry.index);
        if (auto* const delivery = std::get_if<service::Delivery>(&reading)) {
            return entries.emplace_back(std::move(*delivery)).freshness.age_max;
        }
        command.reset();
        is_known = false;
        return std::nullopt;
    };
    const std::uint64_t reads_end = wanted_.entries_read() + reads_at_once_max;
    for (; !reader->units.empty() && rows.size() < rows_at_once_max && wanted_.entries_read() < reads_end;
         reader->units.pop_back()) {
        Row& row = rows.emplace_back(Row{reader->units.back()});
        if (reader->form != Form::labels) {
            row.status = host_.unit(now, row.id);
            on_status_(row.id, row.status);
            row.wanted = wanted_.find(node, now, row.id, row.status);
        }
        row.command_age = read(row.status.last_command, row.status.knows_last_command);
        row.wanted_age = read(row.wanted.command, row.wanted.is_known);
    }
    host_.checker().check(std::move(entries), [this, reader, rows](std::vector<Entry> checked) mutable {
        auto next = checked.begin();
        std::vector<Document> documents;
        for (Row& row : rows) {
            documents.push_back(label_document(host_.node().roster().directory().label_of(row.id)));
            if (row.status.last_command) {
                row.status.last_command->entry = std::move(*next++);
            }
            if (std::optional<LastCommand>& wanted = row.wanted.command) {
                wanted->entry = std::move(*next++);
                if (!wanted_.stands(row.id, wanted->entry)) {
                    row.wanted = {.is_known = false};
                }
            }
            if (reader->form != Form::labels) {
                add_status(documents.back(), row);
            }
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
    const QueryOptions options{request, {"battery", "state"}};
    UnitState state{state_.battery_percent, options.text("state").value_or(state_.text)};
    if (const std::optional<std::string> level = options.text("battery"); level && level->empty()) {
        state.battery_percent.reset();
    } else if (const std::optional<std::uint64_t> battery = options.whole_number("battery", 0)) {
        state.battery_percent = std::min<std::uint64_t>(*battery, battery_percent_max + 1);
    }
    if (!request.body.empty()) {
        throw InputError("give battery and state as options, and no body");
    }
    set_state(state);
    host_.soon([exchange](Node&, Instant) { exchange->reply({.body = to_line({{"reported", true}})}); });
}

void UnitRoutes::set_state(const UnitState& state) {
    if (const std::optional<std::string> fault = state_fault(state)) {
        throw InputError(*fault);
    }
    state_ = state;
    host_.soon([state](Node& node, Instant) { node.report_state(state); });
}

}  // namespace emberline
