#include "cli/act/topic_state.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "daemon/api/log_line.h"
#include "daemon/words/instruction.h"

namespace emberline::act {

using Json = nlohmann::json;

namespace {

// Of a safe command's wait, which runs on from there if its node can no longer tell. Steps spare the card.
double wait_done_s(const Pending& command) {
    constexpr double step_min_s = 5;
    constexpr double steps_max = 200;
    if (!command.is_safe || !command.request.start_s) {
        return 0;
    }
    const double wait_s = *command.request.start_s;
    const double step_s = std::max(step_min_s, wait_s / steps_max);
    return std::clamp(wait_s - std::ceil(command.until_start_s() / step_s) * step_s, 0.0,
                      std::max(wait_s, 0.0));
}

Json giving_to_json(const Entry& given) {
    Document document{{"index", given.index}, {"stamp", given.stamp}, {"topic", nullptr}};
    add_giving(document, given);
    return document;
}

// That of an earlier release's command is null.
Entry giving_in(const Json& json) {
    Entry given;
    if (!json.is_null()) {
        given = {.index = json.at("index"), .stamp = json.at("stamp")};
        read_giving(json, given);
    }
    return given;
}

Json directive_to_json(const Directive& command) {
    return {{"given", giving_to_json(command.given)},
            {"remark", Bytes{command.remark.begin(), command.remark.end()}},
            {"is_superseded", command.is_superseded},
            {"stamped_s", command.stamped_s}};
}

Directive directive_in(const Json& json, Directive::Kind kind) {
    const Bytes remark = json.at("remark");
    return {.given = giving_in(json.at("given")),
            .kind = kind,
            .remark = {remark.begin(), remark.end()},
            .is_superseded = json.at("is_superseded"),
            .stamped_s = json.at("stamped_s"),
            .worth = Worth::done};
}

}  // namespace

// NOLINTBEGIN(misc-use-internal-linkage): the library finds them by their arguments' namespace
void to_json(Json& json, const Pending& command) {
    const Request& request = command.request;
    json = {{"index", command.index},
            {"cursor", command.cursor},
            {"payload", Bytes{command.payload.begin(), command.payload.end()}},
            {"action", request.fault.empty() ? request.action : ""},  // a faulty one need not be text
            {"start_s", request.start_s ? Json(*request.start_s) : Json{}},
            {"fault", request.fault},
            {"awaits_proof", command.seen.awaits_proof},
            {"applies", command.seen.applies},
            {"is_timely", command.is_timely},
            {"has_expired", command.seen.expiry == Expiry::expired},
            {"wait_done_s", wait_done_s(command)},
            {"may_be_outdated", command.may_be_outdated},
            {"may_have_happened", command.may_have_happened},
            {"read_through", command.read_through},
            {"predates_file", command.predates_file},
            {"given", giving_to_json(command.seen.given)},
            {"is_superseded", command.seen.is_superseded},
            {"may_count", command.seen.may_count},
            {"stamped_s", command.seen.stamped_s},
            {"moved_in", command.moved_in ? Json(*command.moved_in) : Json{}}};
}

void from_json(const Json& json, Pending& command) {
    const Bytes payload = json.at("payload");
    command = {.index = json.at("index"),
               .cursor = json.at("cursor"),
               .payload = {payload.begin(), payload.end()},
               .request = {.action = json.at("action"), .fault = json.at("fault")},
               .is_timely = json.at("is_timely"),
               .may_be_outdated = json.at("may_be_outdated"),
               .may_have_happened = json.at("may_have_happened"),
               .read_through = json.value("read_through", LogIndex{}),
               .predates_file = json.value("predates_file", true),
               .seen = {.given = giving_in(json.value("given", Json{})),
                        .is_superseded = json.value("is_superseded", false),
                        .may_count = json.value("may_count", true),
                        .is_proven = json.at("awaits_proof") == false,
                        .awaits_proof = json.at("awaits_proof"),
                        .applies = json.at("applies"),
                        .expiry = json.at("has_expired") ? Expiry::expired : Expiry::unknown,
                        .stamped_s = json.value("stamped_s", 0.0)}};
    if (!json.at("start_s").is_null()) {
        command.request.start_s = json.at("start_s").get<double>();
        command.seen.since_stamp_min_s = json.value("wait_done_s", 0.0);
    }
    if (!json.at("moved_in").is_null()) {
        command.moved_in = json.at("moved_in").get<std::string>();
    }
}

void to_json(Json& json, const Traces& traces) {
    json = {{"call_offs", Json::array()}, {"moves", Json::array()}, {"sounds", Json::array()}};
    std::ranges::transform(traces.call_offs, std::back_inserter(json["call_offs"]), directive_to_json);
    std::ranges::transform(traces.moves, std::back_inserter(json["moves"]), directive_to_json);
    for (const Sound& sound : traces.sounds) {
        json["sounds"].push_back({{"command", directive_to_json(sound.command)},
                                  {"since_s", sound.since_s},
                                  {"has_program", sound.has_program}});
    }
}

void from_json(const Json& json, Traces& traces) {
    for (const Json& call_off : json.at("call_offs")) {
        traces.call_offs.push_back(directive_in(call_off, Directive::Kind::call_off));
    }
    for (const Json& move : json.value("moves", Json::array())) {
        traces.moves.push_back(directive_in(move, Directive::Kind::unsafe));
    }
    for (const Json& sound : json.at("sounds")) {
        traces.sounds.push_back({directive_in(sound.at("command"), Directive::Kind::unsafe),
                                 sound.at("since_s"), sound.at("has_program")});
    }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Topic, name, actions, safe, once)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, cursor, is_done, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TopicState, topic, unit, boot, cursors, has_gone_back, was_lost, commands,
                                   outcomes, overtaken, owed, position, moves, incident, timely, begun,
                                   has_whole_record, traces, events)
// NOLINTEND(misc-use-internal-linkage)

namespace {

// That release kept its last move, and left its cursor before a command that waited for its start time.
void upgrade_from_3_0_0(Json& state) {
    std::vector<Pending> commands;
    if (const Json& last = state.at("last_move"); !last.at("boot").get<std::string>().empty()) {
        const Bytes payload = last.at("payload");
        const std::string text{payload.begin(), payload.end()};
        // It dropped a number's sign and point.
        const Instruction again = read_instruction(payload, state.at("topic").get<Topic>().word());
        const bool is_read = !again.action.empty() && state.at("topic").at("actions").empty();
        commands.push_back(
            {.index = last.at("index"),
             .cursor = last.at("expiring"),
             .payload = text,
             .request = {.action = is_read ? again.action : last.at("action").get<std::string>()},
             .moved_in = last.at("boot").get<std::string>()});
    }
    state.update({{"was_lost", state.at("has_gone_back") == true && state.at("cursors").empty()},
                  {"commands", commands},
                  {"outcomes", Json::array()}});
}

// That release kept the text of its last move, unless that was safe. An event may be long over.
Traces traces_of_4_0_0(const Json& state) {
    const Bytes text = state.value("last_unsafe", Bytes{});
    const auto topic = state.at("topic").get<Topic>();
    Traces traces;
    if (!text.empty() && topic.has_sounds() && !topic.once) {
        traces.sounds.push_back(
            {{.remark = remark_in(std::string{text.begin(), text.end()}), .worth = Worth::done}});
    }
    return traces;
}

}  // namespace

std::optional<bool> TopicState::was_done(const std::string& cursor) const {
    const auto found = std::ranges::find(outcomes, cursor, &std::pair<std::string, bool>::first);
    return found == outcomes.end() ? std::nullopt : std::optional{found->second};
}

std::string to_text(const TopicState& state) {
    Json json = state;
    json["generation"] = state.generation ? Json(*state.generation) : Json{};
    return json.dump() + '\n';
}

std::optional<TopicState> parse_topic_state(std::string_view text) {
    try {
        Json state = Json::parse(text);
        if (state.contains("last_move")) {
            upgrade_from_3_0_0(state);
        }
        state.emplace("overtaken", Json::array());
        state.emplace("moves", 0);
        state.emplace("incident", 0);
        state.emplace("has_whole_record", false);
        state.emplace("traces", traces_of_4_0_0(state));
        state.emplace("events", Json::array());
        // Topics once shared a command, which was done only if all had done it.
        std::erase_if(state.at("owed").get_ref<Json::array_t&>(), [](const Json& report) {
            return report.at("is_done") == true && !report.value("partners", Json{}).empty();
        });
        auto parsed = state.get<TopicState>();
        if (const Json generation = state.value("generation", Json{}); !generation.is_null()) {
            parsed.generation = generation.get<UnitGeneration>();
        }
        return parsed;
    } catch (const Json::exception&) {
        return std::nullopt;
    }
}

}  // namespace emberline::act
