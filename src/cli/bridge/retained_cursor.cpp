#include "cli/bridge/retained_cursor.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "core/base/require.h"
#include "modem/wall_clock.h"

namespace emberline {

const std::string& this_boot() {
    static const std::string id = [] {
        std::string text;
        if (!(std::ifstream{"/proc/sys/kernel/random/boot_id"} >> text)) {
            throw InputError("cannot read /proc/sys/kernel/random/boot_id, by which commands are dated");
        }
        return text;
    }();
    return id;
}

std::int64_t boot_time_ms() {
    return std::chrono::floor<std::chrono::milliseconds>(WallClock::now().time_since_epoch()).count();
}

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
    }
    return document.dump();
}

std::optional<RetainedCursor> parse_retained_cursor(const std::string& text) {
    try {
        const auto document = nlohmann::json::parse(text);
        RetainedCursor cursor{.mesh = document.at("mesh"),
                              .taken = {document.at("index"), document.value("hash", "")}};
        if (const auto mark = document.find("mark"); mark != document.end()) {
            cursor.mark = Mark{.boot = mark->at("boot"),
                               .sent_ms = mark->at("sent_ms"),
                               .refusals = mark->at("refusals"),
                               .retell_from = mark->at("retell_from")};
            if (mark->contains("drained_ms")) {
                cursor.mark->drained_ms = mark->at("drained_ms").get<std::int64_t>();
            }
        }
        return cursor;
    } catch (const nlohmann::json::exception&) {
        return std::nullopt;
    }
}

}  // namespace emberline
