#include "daemon/api/link_routes.h"

#include <nlohmann/json.hpp>

#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"

namespace emberline {
namespace {

Document links_document(const LinkSurvey& survey) {
    Document document;
    document["under_way"] = survey.is_under_way;
    document["age_s"] = seconds_or_null(survey.age);
    document["single_points"] = survey.map.single_points;
    document["apart"] = survey.map.apart;
    document["weak"] = survey.map.weak;
    document["sound"] = survey.map.sound;
    return document;
}

}  // namespace

void answer_links(NodeHost& host, const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    if (host.config().role != Role::console) {
        exchange->reply(
            error_response(HttpStatus::conflict, "not_a_console", "only a console knows the other units"));
        return;
    }
    const bool asks = request.method == "POST";
    host.soon([exchange, asks](Node& node, Instant now) {
        if (asks) {
            node.want_links(now);
        }
        exchange->reply({.body = to_line(links_document(node.links(now)))});
    });
}

void answer_roll_call(NodeHost& host, const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    host.soon([exchange, asks = request.method == "POST"](Node& node, Instant now) {
        if (asks) {
            node.call_roll(now);
        }
        const std::optional<std::vector<NodeId>> roll = node.roll();
        exchange->reply({.body = to_line({{"answered", roll ? Document(*roll) : Document{}}})});
    });
}

}  // namespace emberline
