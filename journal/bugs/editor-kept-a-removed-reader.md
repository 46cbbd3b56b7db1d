# One whom the editor had removed kept a view

**Found by** a tester (a model), from reading. The test below then showed it.

The owner removes `user:bob` while a colleague turns that share into `manage:user:bob`. Bob then managed the view.

**Cause.** Shares were merged as texts. **Fix.** Whoever was named when the editor opened, and is not named when it saves, keeps no share.

**Cost.** None. **Test.** "one whose share is removed keeps none" in `web/test/lists.test.js`.
