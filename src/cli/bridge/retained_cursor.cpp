#include "cli/bridge/retained_cursor.h"

#include <nlohmann/json.hpp>

namespace emberline {

std::string to_text(const RetainedCursor& cursor) {
    nlohmann::ordered_json document{
        {"mesh", cursor.mesh}, {"index", cursor.taken.index}, {"hash", cursor.taken.hash}};
    if (const std::optional<Mark>& mark = cursor.mark) {
        document["mark"] = {{"boot", mark->boot},
                            {"sent_ms", mark->sent_ms},
                            {"refusals", mark->refusals},
                            {"retell_from", mark->retell_from}};
        if (mark->drained_ms) {
            document["mark"]["drained_ms"] = *mark->drained_ms;
        }
        if (mark->giver) {
            document["mark"]["giver"] = *mark->giver;
        }
    }
    if (!cursor.event.empty()) {
        document["event"] = cursor.event;
    }
    return document.dump();
}

std::optional<RetainedCursor> parse_retained_cursor(const std::string& text) {
    try {
        const auto document = nlohmann::json::parse(text);
        RetainedCursor cursor{.mesh = document.at("mesh"),
                              .taken = {document.at("index"), document.value("hash", "")},
                              .event = document.value("event", "")};
        if (const auto mark = document.find("mark"); mark != document.end()) {
            cursor.mark = Mark{.boot = mark->at("boot"),
                               .sent_ms = mark->at("sent_ms"),
                               .refusals = mark->at("refusals"),
                               .retell_from = mark->at("retell_from")};
            if (mark->contains("drained_ms")) {
                cursor.mark->drained_ms = mark->at("drained_ms");
            }
            if (mark->contains("giver")) {
                cursor.mark->giver = mark->at("giver");
            }
        }
        return cursor;
    } catch (const nlohmann::json::exception&) {
        return std::nullopt;
    }
}

}  // namespace emberline
