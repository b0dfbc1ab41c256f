// An actuator and a stand-in for its node's API, for scenes that a mesh gives only by chance.
#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cli/act/actuator.h"
#include "core/service/command/topics.h"
#include "daemon/api/documents.h"
#include "daemon/words/instruction.h"

namespace emberline::act {

using Json = nlohmann::json;
using Words = std::vector<std::string>;

inline Topic gate_topic() {
    return Topic::declare("gate", "open,close", "close");
}

inline Topic siren_topic() {
    Topic topic = Topic::declare("siren", "sound,stop", "stop");
    topic.once = true;
    return topic;
}

// Node 4, "Ridge 4", which commands call ridge-4. A stamp is a second, mesh time is 10, and a cursor is
// "HISTORY-INDEX".
class UnitRig {
public:
    // It has looked at its empty log, so what comes now is news.
    explicit UnitRig(Topic own = gate_topic()) : topic(std::move(own)) {
        now_s = -settle_s;
        restart();
        step_at({0});
    }

    void restart() {
        actuator_.emplace(topic, late_max_s, parse_topic_state(saved).value_or(TopicState{}),
                          Surroundings{.node = std::bind_front(&UnitRig::call, this),
                                       .run = std::bind_front(&UnitRig::run, this),
                                       .save = std::bind_front(&UnitRig::save, this),
                                       .now_s = [this] { return now_s; },
                                       .note = [](const std::string&) {},
                                       .raise_event =
                                           [this](const std::string& text) {
                                               if (!is_silent) {
                                                   events.push_back(text);
                                               }
                                               return !is_silent;
                                           },
                                       .boot = boot,
                                       .sense = sense});
    }

    void reboot() {
        boot += "+";
        restart();
    }

    // A new unit, with the same id.
    void swap() {
        saved.clear();
        for (Json& entry : log) {
            entry.update({{"before_installation", true}, {"catch_up", true}, {"age_max_s", nullptr}});
            entry.erase("reported");
            entry.erase("came_in_time");
        }
        restart();
    }

    void add(const std::string& text, const Json& fields = Json::object()) {
        const Bytes payload{text.begin(), text.end()};
        const Entry entry{
            .index = log.size() + 1,
            .payload = payload,
            .targets = {NodeId{4}},
            .span = Span{},
            .topic = topic_in(payload, [&](const std::string& word) { return has_topic(kind, word); }),
            .authenticated = true};
        Json& line = log.emplace_back(entry_document(MeshId{}, entry, {}));
        line.update({{"cursor", history + "-" + std::to_string(entry.index)},
                     {"expiry", "live"},
                     {"age_s", 1},
                     {"age_min_s", 0},
                     {"age_max_s", 1},
                     {"catch_up", false},
                     {"before_installation", false}});
        line.erase("since_stamp_s");
        line.update({{"zone_size", 1}, {"zone_except", Json::array()}});
        line.update(fields);
        status["delivered"] = status["newest_index"] = entry.index;
    }

    void step() { std::ignore = actuator_->step(); }
    void step_at(std::initializer_list<double> times_s) {
        for (const double time_s : times_s) {
            now_s = time_s;
            step();
        }
    }
    void restart_node() {
        node_run += "+";
        posted.clear();
    }

    Topic topic;
    double late_max_s = 2;
    std::string kind = "gate siren pump valve";
    std::function<std::string()> sense;
    Json status = Json::parse(R"({"node": 4, "name": "Ridge 4", "mesh_time": 10, "stamp_s": 1, "delivered": 0,
        "newest_index": 0, "entries_missing": 0, "caught_up": true, "pause": null, "backlog": 0, "cut_off": false,
        "first_index": 1, "incident_began_at": 0, "installed": null, "links": [], "evidence_age_s": 0,
        "voters": [1, 2, 3], "radio": {"neighbours": 3, "slowdown": 1}})");
    std::vector<Json> log;
    Json newest_skipped;
    std::optional<LogIndex> damaged;
    std::string history = "a";
    std::string boot = "first";
    std::string node_run = "first";
    double now_s = 0;
    std::string saved;
    bool can_save = true;
    bool cuts_answers = false;
    bool is_silent = false;
    double answer_s = 0;  // a call that allows less times out
    std::string program_failure;
    std::function<void(const std::string&)> before = [](const std::string&) {
    };  // each request, "save" and "run"
    std::function<bool()> keeps_moving = [] { return false; };

    Words moves;
    Words events;
    std::vector<LogIndex> moved;
    Words reports;  // as "3 done" or "2 superseded"
    std::string state;
    std::string posted;          // at the node, by another program
    std::string state_reported;  // with the last report
    std::size_t entries_read = 0;
    std::size_t evidence_requests = 0;

private:
    static std::string option(const std::string& target, const std::string& name) {
        const std::size_t place = target.find(name + "=");
        std::string value = place == std::string::npos ? "" : target.substr(place + name.size() + 1);
        for (std::size_t space = 0; (space = value.find("%20")) != std::string::npos;) {
            value.replace(space, 3, " ");
        }
        return value.substr(0, value.find('&'));
    }

    static ApiReply other_history() { return {.status = 409, .body = R"({"error": "other_history"})"}; }

    [[nodiscard]] std::optional<std::size_t> index_of(const std::string& cursor) const {
        for (const Json& entry : log) {
            if (entry["cursor"] == cursor) {
                return entry["index"];
            }
        }
        return cursor.empty() || cursor == "start" ? std::optional<std::size_t>{0} : std::nullopt;
    }

    ApiReply call(const std::string& method, const std::string& target, double most_s,
                  const LineHandler& /*on_line*/) {
        before(target);
        if (is_silent || answer_s > most_s) {
            now_s += std::min(answer_s, most_s);
            return {.failure = "timed out"};
        }
        if (target == "/v1/status") {
            return {.status = 200, .body = status.dump()};
        }
        if (target.starts_with("/v1/state")) {
            if (const std::string move = option(target, "move"); std::exchange(move_, move) != move) {
                posted.clear();
            }
            state = posted.empty() ? option(target, sense ? "state" : "guess") : posted;
            return {.status = 200, .body = Json{{"state", state}}.dump()};
        }
        if (target == "/v1/renew-evidence") {
            ++evidence_requests;
            return {.status = 200};
        }
        return method == "POST" ? report(target) : read(target);
    }

    ApiReply report(const std::string& target) {
        const std::string rest = target.substr(std::string_view{"/v1/log/"}.size());
        const std::optional<std::size_t> index = index_of(rest.substr(0, rest.find('/')));
        if (!index) {
            return other_history();
        }
        const bool is_done = rest.find("/done") != std::string::npos;
        reports.push_back(std::to_string(*index) + " " + (is_done ? "done" : option(target, "reason")));
        log[*index - 1].emplace("reported", is_done ? "done" : "failed");
        state_reported = state;
        return {.status = 200};
    }

    [[nodiscard]] Json shown(Json entry) const {
        entry.emplace("since_stamp_s", entry["age_s"].is_null() ? Json{} : status["mesh_time"]);
        return entry;
    }

    ApiReply read(const std::string& target) {
        if (status["caught_up"] == false && option(target, "stale").empty()) {
            return {.status = 503, .body = R"({"error": "catching_up"})"};
        }
        if (const std::string from = option(target, "from"); !from.empty()) {
            const std::optional<std::size_t> index = index_of(from);
            if (damaged && index == damaged) {
                return {.status = 503, .body = R"({"error": "refilling"})"};
            }
            ++entries_read;
            return index ? ApiReply{.status = 200, .body = shown(log[*index - 1]).dump()} : other_history();
        }
        const std::optional<std::size_t> after = index_of(option(target, "after"));
        if (!after) {
            return other_history();
        }
        const bool is_inbox = target.starts_with("/v1/inbox");
        Json end{{"end", true},
                 {"cursor", log.empty() ? Json("start") : log.back()["cursor"]},
                 {"run", node_run},
                 {"newest_live", nullptr},
                 {"newest_off_roster", nullptr},
                 {"newest_skipped", newest_skipped},
                 {"newest_unjudged", nullptr}};
        ApiReply reply{.status = 200};
        for (const Json& entry : log) {
            if (entry["catch_up"] == false) {
                end["newest_live"] = entry["index"];
            }
        }
        for (const Json& entry : std::span{log}.subspan(*after)) {
            ++entries_read;
            if (entry["targets"].empty()) {
                continue;
            }
            if (!is_inbox || entry["verdict"] == "applies" || entry.contains("counts_if_safe")) {
                reply.body += shown(entry).dump() + '\n';
            } else if (entry["verdict"] == "unknown" || entry["verdict"] == "unproven") {
                end["newest_unjudged"] = entry["index"];
            }
        }
        reply.body += is_inbox && !cuts_answers ? end.dump() + '\n' : "";
        return reply;
    }

    std::string run(const Pending& command, const std::function<bool()>& must_stop) {
        moves.push_back(command.request.action);
        moved.push_back(command.index);
        before("run");
        while (keeps_moving()) {
            if (must_stop()) {
                return "stopped";
            }
        }
        return program_failure;
    }

    bool save(std::string_view text) {
        if (text == saved) {
            return true;
        }
        before("save");
        saved = can_save ? std::string{text} : saved;
        return can_save;
    }

    std::optional<Actuator> actuator_;
    std::string move_;
};

}  // namespace emberline::act
