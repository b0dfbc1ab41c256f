#include "daemon/host/command_words.h"

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "core/base/short_text.h"

namespace emberline {
namespace {

constexpr const char* word_ends = " \t\r\n:.,;!";

bool is_usual_topic(std::string_view word) {
    const Family family = family_of_kind(word);
    return family != Family::passive && family != Family::other;
}

}  // namespace

Family family_of_kind(std::string_view kind) {
    if (kind == "gate" || kind == "barrier" || kind == "door") {
        return Family::barrier;
    }
    if (kind == "siren" || kind == "horn") {
        return Family::alarm;
    }
    if (kind == "relay" || kind == "sensor" || kind == "console") {
        return Family::passive;
    }
    return kind.empty() ? Family::none : Family::other;
}

Family family_of_action(std::string_view action) {
    if (action == "open" || action == "close") {
        return Family::barrier;
    }
    return action == "sound" || action == "stop" ? Family::alarm : Family::none;
}

std::vector<std::string> words_in(const Bytes& payload, const char* separators) {
    std::vector<std::string> words;
    const std::string text = boost::to_lower_copy(std::string{payload.begin(), payload.end()});
    boost::split(words, text, boost::is_any_of(separators));
    std::erase(words, "");
    return words;
}

std::string action_in(const Bytes& payload) {
    if (const auto object = nlohmann::json::parse(payload, nullptr, false); object.is_object()) {
        const nlohmann::json topic = object.value("topic", nlohmann::json{});
        const nlohmann::json action = object.value("action", nlohmann::json{});
        const bool is_usual =
            topic.is_null() || (topic.is_string() && is_usual_topic(plain_name(topic.get<std::string>())));
        return is_usual && action.is_string() ? plain_name(action.get<std::string>()) : "";
    }
    std::vector<std::string> words = words_in(payload, word_ends);
    words.resize(2);
    return is_usual_topic(words[0]) ? words[1] : words[0];
}

std::string topic_or_action_in(const Bytes& payload) {
    if (const auto object = nlohmann::json::parse(payload, nullptr, false); object.is_object()) {
        const nlohmann::json topic = object.value("topic", nlohmann::json{});
        return topic.is_string() ? plain_name(topic.get<std::string>()) : action_in(payload);
    }
    const std::vector<std::string> words = words_in(payload, word_ends);
    return words.empty() ? "" : plain_name(words.front());
}

bool names_other_topic(const Bytes& payload) {
    const std::string action = action_in(payload);
    if (nlohmann::json::parse(payload, nullptr, false).is_object()) {
        return action.empty();
    }
    const std::vector<std::string> words = words_in(payload, word_ends);
    return words.size() > 1 && !is_usual_topic(words[0]) && family_of_action(action) == Family::none;
}

}  // namespace emberline
