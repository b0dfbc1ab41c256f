#include "daemon/api/log_line.h"

#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

Proof proof_in(const nlohmann::json& entry) {
    const std::string name = entry.value("proof", "none");
    const std::optional<ProofKind> kind = from_name<ProofKind>(name, proof_kind_names);
    if (!kind) {
        throw InputError(in_quotes(name) + " is no kind of proof");
    }
    const std::string digits = entry.value("proof_base64", "");
    return {*kind, digits.empty() ? Bytes{} : from_base64(digits)};
}

std::uint64_t from_hex(const std::string& text) {
    const std::optional<std::uint64_t> value = from_hex_name(text);
    return value ? *value : throw InputError(in_quotes(text) + " is not 16 hexadecimal digits");
}

template <typename T>
void read_if_given(const nlohmann::json& document, const char* key, std::optional<T>& value) {
    if (const auto field = document.find(key); field != document.end() && !field->is_null()) {
        value = field->get<T>();
    }
}

void read_address(const nlohmann::json& document, Entry& entry) {
    std::optional<std::string> zone;
    std::optional<std::string> subject;
    read_if_given(document, "zone", zone);
    read_if_given(document, "subject", subject);
    if (zone) {
        entry.zone = ZoneAddress{*zone, document.at("zone_size"), document.at("zone_except")};
    }
    entry.subject = subject.value_or("");
    entry.quiet_zones = document.value("quiet_zones", std::vector<NameCode>{});
    entry.passed_by = document.value("passed_by", std::vector<NameCode>{});
    entry.overtaken = document.value("overtaken", std::vector<RetryTag>{});
}

}  // namespace

LogLine parse_log_line(std::string_view line) {
    try {
        const auto document = nlohmann::json::parse(line);
        LogLine parsed{.mesh = MeshId{from_hex(document.at("mesh"))},
                       .entry = {.index = document.at("index"),
                                 .console = document.at("console"),
                                 .stamp = document.at("stamp"),
                                 .payload = from_base64(document.at("payload_base64")),
                                 .hash = from_hex(document.at("hash")),
                                 .targets = document.at("targets").get<std::vector<NodeId>>(),
                                 .waited_s = document.at("waited_s")},
                       .freshness = {.catch_up = document.at("catch_up"),
                                     .before_installation = document.value("before_installation", false)}};
        read_address(document, parsed.entry);
        read_if_given(document, "if_quiet_since", parsed.entry.if_quiet_since);
        read_if_given(document, "expires_after_s", parsed.entry.expires_after_s);
        read_if_given(document, "long_wait_s", parsed.entry.long_wait_s);
        read_if_given(document, "lead", parsed.entry.lead);
        if (!document.value("expired", true)) {
            parsed.freshness.since_stamp = Duration{};  // a line tells only that it is within the expiry
        }
        read_if_given(document, "retry_tag", parsed.entry.retry_tag);
        if (const auto& age = document.at("age_s"); age.is_number()) {
            parsed.freshness.age =
                std::chrono::round<Duration>(std::chrono::duration<double>{age.get<double>()});
        }
        parsed.entry.proof = proof_in(document);
        parsed.entry.authenticated = document.value("authenticated", false);
        parsed.entry.verdict = from_name<Verdict>(document.at("verdict").get<std::string>(), verdict_names)
                                   .value_or(Verdict::unknown);
        parsed.record = record_in(document);
        return parsed;
    } catch (const nlohmann::json::exception& error) {
        throw InputError("not an entry of a log in JSON Lines: " + printable(error.what()));
    }
}

}  // namespace emberline
