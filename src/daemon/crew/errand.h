// Sends a command on behalf of a request, as any client would.
#pragma once

#include "daemon/host/node_host.h"
#include "daemon/http/exchange.h"

namespace emberline {

struct Errand {
    std::string text;
    std::multimap<std::string, std::string> options;  // of POST /v1/commands
    bool is_patient = false;  // it is harmless however late, so it does not expire while its client waits
    std::function<void(Submission&)> amend;  // sets what no option can
};

struct ErrandEnd {
    LogIndex index = 0;                   // if this console's log has it, whatever its verdict
    std::string error;                    // empty if it got as far as was asked
    std::string message;                  // with that
    std::optional<HttpResponse> refusal;  // likewise
};

[[nodiscard]] LogIndex last_index(const std::vector<ErrandEnd>& ends);
// For a job that may be repeated. Of the first that is not in the log, or counts for nothing there. A
// superseded one is not among them.
[[nodiscard]] std::optional<HttpResponse> first_refusal(const std::vector<ErrandEnd>& ends);

class Errands {
public:
    using Submit = std::function<void(const HttpRequest&, const ExchangePointer&,
                                      const std::function<void(Submission&)>& amend)>;

    Errands(NodeHost& host, Submit submit) : host_(host), submit_(std::move(submit)) {}

    // It is signed, so that every console can check it. It counts as given when `cause` was.
    void send(const HttpRequest& cause, Errand errand, std::function<void(ErrandEnd)> then) const;
    // Gives their ends in order, once all have ended.
    void send_all(const HttpRequest& cause, std::vector<Errand> errands,
                  const std::function<void(std::vector<ErrandEnd>)>& then) const;

private:
    NodeHost& host_;
    Submit submit_;
};

}  // namespace emberline
