#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "risk/books/folder.hpp"
#include "risk/checking/alerter.hpp"
#include "risk/factor_fitter.hpp"
#include "risk/gains/gains.hpp"

namespace comove::risk {

/// A publisher's part in books and alerts. Until there are any, or it is asked about them, it only
/// watches the catalog.
class Service {
 public:
  struct Status {
    /// These tell of the rules that this publisher checks, and of the alerts if it sends them.
    std::string text;
    std::size_t failing_destinations = 0;
    std::size_t undelivered_alerts = 0;
    /// What keeps alerts from their owners until an operator acts, or else empty text.
    std::string trouble;
    /// How many rules are interrupted for each reason, or empty text. It names no rule or owner.
    std::string stopped_rules;
  };

  /// `on_news` is called when something that was being read may have come.
  Service(Env& env, const Cluster& cluster, const NodeSpec& self, Aliases aliases,
          std::function<void()> on_news, Transport transport = send_by_http);

  CatalogClient& catalog() { return catalog_; }
  Books& books() { return parts().books; }
  const Rules& rules() { return parts().rules; }
  AlertLog& alerts() { return parts().alerts; }
  const LiveMarket& market() { return parts().market; }
  Gains& gains();
  wire::Alerting alerting() const {
    return value_in<wire::Alerting>(catalog_.copy().find(kAlertingKey));
  }

  Status status();
  /// Whether alerts wait for this thread.
  bool is_checking() const { return parts_ && parts_->alerter.is_busy(); }

  /// Gives the user's rules the teams and rights of this sign-on. `done` is told, later, whether
  /// they have them.
  void take_sign_on(const users::Caller& user, std::function<void(bool)> done);

 private:
  struct Parts {
    explicit Parts(Service& service);

    Attachments attachments;
    Books books;
    AlertLog alerts;
    Rules rules;
    LiveMarket market;
    Alerter alerter;
    Folder folder;
    FactorFitter fitter;
  };

  Parts& parts();
  void take(const std::vector<std::string>& keys);
  void tell_news();

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& self_;
  Aliases aliases_;
  std::function<void()> on_news_;
  Transport transport_;
  CatalogClient catalog_;
  std::uint64_t rewinds_ = 0;
  std::optional<Parts> parts_;
  std::optional<Gains> gains_;
  std::list<Handle> sign_ons_;
};

}  // namespace comove::risk
