#include "cli/act/topic.h"

#include <boost/algorithm/string.hpp>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/words/fold.h"
#include "table/text.h"

namespace emberline::act {
namespace {

// As the reader of commands spells it.
std::string checked_word(std::string_view typed) {
    const std::string_view word = trimmed(typed);
    const std::string command = "act " + std::string{word};
    const Instruction read = read_instruction(Bytes{command.begin(), command.end()}, "act");
    if (!read.fault.empty() || word.find_first_of(" \t\r\n.,:;!/{") != std::string::npos) {
        throw InputError("a topic or an action is one word of up to 32 bytes, unlike " + in_quotes(typed));
    }
    return read.action;
}

}  // namespace

Topic Topic::declare(std::string_view name, std::string_view actions, std::string_view safe) {
    Topic topic{.name = plain_name(checked_word(name)), .safe = safe.empty() ? "" : checked_word(safe)};
    if (read_topic(topic.name) == message_topic || topic.name == "none") {
        throw InputError(in_quotes(name) + " is no topic that has actions");
    }
    if (!actions.empty()) {
        boost::split(topic.actions, actions, boost::is_any_of(","));
    }
    for (std::string& action : topic.actions) {
        const std::string spelling{trimmed(action)};
        action = checked_word(spelling);
        if (short_text_fault(spelling) ||
            topic.spellings.emplace(action, spelling).first->second != spelling) {
            throw InputError("the action " + in_quotes(spelling) +
                             " is too long, or reads the same as another");
        }
    }
    if (!topic.safe.empty() && !topic.lists(topic.safe)) {
        throw InputError("the safe action, " + in_quotes(safe) + ", must be one of --actions");
    }
    return topic;
}

std::string Topic::word() const {
    return topic_of_word(name);
}

std::string Topic::silencing() const {
    if (word() != siren_topic) {
        return "";
    }
    if (!safe.empty() && safe != "sound") {
        return safe;
    }
    return actions.empty() || lists("stop") ? "stop" : "";
}

std::optional<Request> request_of(const Entry& entry, const Topic& topic, NodeId unit,
                                  std::string_view unit_name) {
    if (is_head_of_run(entry)) {
        return std::nullopt;
    }
    Instruction own = read_instruction(entry.payload, topic.word());
    if (!own.fault.empty() && own.action == topic.safe) {
        own = read_loosely(entry.payload, topic.word());
    }
    const std::string named = instruction_of(entry).topic;
    if (named == own.topic + std::string{test_ending}) {
        return Request{.fault = "only a test", .is_test = true};
    }
    // Before entries had topics, an action alone would do.
    if (named != own.topic && (entry.span || !topic.lists(own.action))) {
        // A zone's command may be for its other members.
        return named.empty() && !is_reached_by_zone(entry, unit)
                   ? std::optional{Request{.fault = std::string{not_understood}, .has_topic = false}}
                   : std::nullopt;
    }
    Request request{.action = own.action, .start_s = start_for(own, unit, unit_name)};
    if (!own.fault.empty() ||
        (!topic.actions.empty() && !topic.lists(own.action) && own.action != call_off_action)) {
        return Request{.fault = std::string{not_understood}};
    }
    if (!own.start_s.empty() && !request.start_s && (topic.safe.empty() || own.action != topic.safe)) {
        request.fault = "no time for this unit";
    }
    return request;
}

}  // namespace emberline::act
