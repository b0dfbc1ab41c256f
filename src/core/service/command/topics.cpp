#include "core/service/command/topics.h"

#include <boost/algorithm/string.hpp>

#include "core/base/short_text.h"

namespace emberline {

namespace {

struct KnownWord {
    std::string_view word;
    std::string_view topic;
};
constexpr std::array<KnownWord, 8> known_words{{{"gate", gate_topic},
                                                {"barrier", gate_topic},
                                                {"door", gate_topic},
                                                {"siren", siren_topic},
                                                {"horn", siren_topic},
                                                {"console", message_topic},
                                                {"relay", ""},
                                                {"sensor", ""}}};

const KnownWord* meaning_of(std::string_view word) {
    const auto* const known = std::ranges::find(known_words, word, &KnownWord::word);
    return known == known_words.end() ? nullptr : known;
}

// A roster's kinds are spelled by plain_name(), which puts a hyphen for each space.
std::vector<std::string> words_of(std::string_view kind) {
    std::vector<std::string> words;
    boost::split(words, plain_name(kind), boost::is_any_of("-,;/+&"));
    std::erase(words, "");
    return words;
}

// A "relay box" may switch anything, and a "water gate" is a gate.
bool is_known(std::string_view kind) {
    const std::vector<std::string> words = words_of(kind);
    const auto has_usual_topic = [](const std::string& word) {
        return meaning_of(word) != nullptr && !meaning_of(word)->topic.empty();
    };
    return std::ranges::any_of(words, has_usual_topic) ||
           (!words.empty() && std::ranges::all_of(words, meaning_of));
}

}  // namespace

bool is_call_off(std::string_view topic, std::string_view text) {
    return text.starts_with(std::string{topic} + ' ' + std::string{call_off_action} + ": ");
}

bool may_be_safe(std::string_view topic, ByteView payload) {
    constexpr std::array<std::string_view, 5> actions{"open", "sound", "close", "stop", "call"};
    const std::locale& plain = std::locale::classic();
    std::vector<std::string> words;
    boost::split(words, boost::to_lower_copy(std::string{payload.begin(), payload.end()}, plain),
                 !boost::is_alpha(plain));
    const auto action = std::ranges::find_first_of(words, actions);
    return !topic.empty() && sets_something(topic) &&
           (action == words.end() || (*action != "open" && *action != "sound"));
}

std::string remark_in(std::string_view text) {
    return std::string{text.substr(std::min(text.find(": "), text.size()))};
}

std::string topic_of_word(std::string_view word) {
    const std::string plain = plain_name(word);
    const KnownWord* const known = meaning_of(plain);
    return known != nullptr && !known->topic.empty() ? std::string{known->topic} : plain;
}

std::vector<std::string> topics_of_kind(std::string_view kind) {
    std::vector<std::string> topics;
    for (const std::string& word : words_of(kind)) {
        if (const KnownWord* const known = meaning_of(word); known == nullptr || !known->topic.empty()) {
            topics.push_back(topic_of_word(word));
        }
    }
    return topics;
}

bool has_topic(std::string_view kind, std::string_view topic) {
    const std::vector<std::string> words = words_of(topic);
    const std::vector<std::string> own = words_of(kind);
    const bool spells_it_out = words.size() > 1 && !std::ranges::search(own, words).empty();
    return spells_it_out || std::ranges::count(topics_of_kind(kind), topic) > 0 ||
           (!is_known(kind) && (topic == gate_topic || topic == siren_topic)) ||
           (topic.ends_with(test_ending) &&
            has_topic(kind, topic.substr(0, topic.size() - test_ending.size())));
}

bool sets_something(std::string_view topic) {
    return topic != message_topic && !topic.ends_with(test_ending);
}

bool member_owes_report(std::string_view kind, std::string_view topic) {
    return topic.empty() || !is_known(kind) || has_topic(kind, topic);
}

bool owes_report(const Entry& entry, NodeId target, std::string_view kind) {
    return !is_reached_by_zone(entry, target) || member_owes_report(kind, entry.topic);
}

}  // namespace emberline
