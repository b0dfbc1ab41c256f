#include "cli/act/topic_state.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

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
               .seen = {.is_proven = json.at("awaits_proof") == false,
                        .awaits_proof = json.at("awaits_proof"),
                        .applies = json.at("applies"),
                        .expiry = json.at("has_expired") ? Expiry::expired : Expiry::unknown}};
    if (!json.at("start_s").is_null()) {
        command.request.start_s = json.at("start_s").get<double>();
        command.seen.since_stamp_min_s = json.value("wait_done_s", 0.0);
    }
    if (!json.at("moved_in").is_null()) {
        command.moved_in = json.at("moved_in").get<std::string>();
    }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Topic, name, actions, safe, once)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, cursor, is_done, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TopicState, topic, unit, boot, cursors, has_gone_back, was_lost, commands,
                                   outcomes, overtaken, owed, position, moves, incident, timely, begun,
                                   last_unsafe)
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

}  // namespace

std::optional<bool> TopicState::was_done(const std::string& cursor) const {
    const auto found = std::ranges::find(outcomes, cursor, &std::pair<std::string, bool>::first);
    return found == outcomes.end() ? std::nullopt : std::optional{found->second};
}

std::string to_text(const TopicState& state) {
    return Json(state).dump() + '\n';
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
        state.emplace("last_unsafe", Json::array());
        // Topics once shared a command, which was done only if all had done it.
        std::erase_if(state.at("owed").get_ref<Json::array_t&>(), [](const Json& report) {
            return report.at("is_done") == true && !report.value("partners", Json{}).empty();
        });
        return state.get<TopicState>();
    } catch (const Json::exception&) {
        return std::nullopt;
    }
}

}  // namespace emberline::act
